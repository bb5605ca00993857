package exchange_test

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// referenceGrant lasts longer than any test.
type referenceGrant struct{ account, key ledger.Address }

// keyRotation stands for the ledger's set_authority.
type keyRotation struct{ protocol.NoOp }

// applyGrantOperation replaces r.grants instead of modifying it, because clones share it.
func (r *reference) applyGrantOperation(sender ledger.Address, operation protocol.Operation) (isAccepted bool) {
	switch operation := operation.(type) {
	case protocol.GrantTradeKey:
		r.grants = append(slices.Clone(r.grants), referenceGrant{sender, operation.Key})
		return operation.Key != sender
	default:
		r.grants = slices.DeleteFunc(slices.Clone(r.grants), func(grant referenceGrant) bool { return grant.account == sender })
		return true
	}
}

// drawGrantTransaction uses one account and two keys, so that a grant, a rotation and a delegated order often meet.
func (g operationGenerator) drawGrantTransaction(height uint64) (ledger.Address, protocol.Operation) {
	account, key := replaytest.TraderAddress(0), replaytest.TraderAddress(drawFrom(g.T, "trade key", 1, 1, 2))
	switch drawFrom(g.T, "grant operation", "grant", "order", "order", "rotation") {
	case "grant":
		return account, protocol.GrantTradeKey{Key: key, ExpiryHeight: height + 100}
	case "rotation":
		return drawFrom(g.T, "rotated account", account, account, key), keyRotation{}
	default:
		return key, protocol.Delegated{Account: account, Operation: g.drawOrder(height)}
	}
}

// newModelTransaction returns the transaction of an operation that the reference applies.
func (n *testNetwork) newModelTransaction(sender ledger.Address, operation protocol.Operation) ledger.IncludedTransaction {
	if conditional, hasConditions := operation.(conditionalOperation); hasConditions {
		return n.newConditionalOperations(sender, conditional.conditions, conditional.Operation)
	}
	if _, isRotation := operation.(keyRotation); !isRotation {
		return n.NewOperations(sender, operation)
	}
	authority := &ledger.Authority{Threshold: 1, Keys: []ledger.WeightedKey{{Key: replaytest.SigningKey(9).PublicKey(), Weight: 1}}}
	return n.NewTransaction(sender, ledger.Operation{Authority: authority})
}
