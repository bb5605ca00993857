package registry

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// ErrUpgradeRequired means that a vote activated rules that this software does not implement.
var ErrUpgradeRequired = errors.New("upgrade required")

// Balances gives the registry access to owners' exchange balances.
type Balances interface {
	// Debit subtracts amount and returns true, or changes nothing if the balance is smaller.
	Debit(owner ledger.Address, asset protocol.AssetID, amount uint64) bool
	Credit(owner ledger.Address, asset protocol.AssetID, amount uint64)
}

// Registry is the operators' state at one height.
type Registry struct {
	chainID     ledger.ChainID
	bondAsset   protocol.AssetID
	marketCount int

	height     uint64
	parameters protocol.Parameters
	// scheduled holds the passed votes that are not yet active, at most one for each parameter.
	scheduled []protocol.Vote
	prices    [protocol.MarketsMax]uint64
	// feePool holds the fees that are not yet distributed.
	feePool [protocol.AssetsMax]uint64
	// recentHashes holds the state hash of height h at index h % recentHashCount.
	recentHashes [recentHashCount]ledger.Hash
	// outageHeight is the last block in which the live weight was below the threshold.
	outageHeight uint64
	// dueHeight is the block since which a rotation has waited for confirmation, or 0.
	dueHeight uint64
	// operators is in ascending order of owner.
	operators []*Operator
	// active is in force on the ledger. pending is sealed but not executed, or nil.
	active, pending *Set

	// ownersBySigningAddress is an immutable index of operators.
	ownersBySigningAddress map[ledger.Address]ledger.Address
	// keyProofSenders lists the owners whose key proof this block has verified. It is not state.
	keyProofSenders []ledger.Address
}

// NewRegistry returns the registry at the start block of a valid genesis.
func NewRegistry(genesis *protocol.Genesis) *Registry {
	r := newEmptyRegistry(genesis)
	r.height, r.parameters, r.active = genesis.Start.Height, genesis.Parameters, NewGenesisSet(genesis)
	r.parameters.ResetUndefined()
	for index, market := range genesis.Markets {
		r.prices[index] = market.InitialPrice
	}
	for _, entry := range genesis.Operators {
		operator := r.insertOperator(entry.Owner)
		operator.setSigningKey(entry.SigningKey)
		operator.Bond, operator.Endpoint, operator.IsApproved = entry.Bond, entry.Endpoint, true
		// A genesis entry counts as a heartbeat, so that the set can rotate in the first blocks.
		operator.ReportedHealth, operator.HeartbeatHeight, operator.HealthSinceHeight = Healthy, r.height, r.height
	}
	r.freezeOperators()
	r.indexSigningAddresses()
	return r
}

func newEmptyRegistry(genesis *protocol.Genesis) *Registry {
	return &Registry{chainID: genesis.ChainID, bondAsset: genesis.BondAsset, marketCount: len(genesis.Markets)}
}

// BeginBlock returns the registry of the next block, with the parameters that take effect in it.
// parentStateHash is the state hash at r's height.
func (r *Registry) BeginBlock(parentStateHash ledger.Hash) (*Registry, error) {
	next := *r
	next.height++
	next.recentHashes[r.height%recentHashCount] = parentStateHash
	next.operators = slices.Clone(r.operators)
	next.keyProofSenders = nil
	next.activateScheduledChanges()
	if version := next.parameters[protocol.RulesVersion]; version > protocol.SupportedRulesVersion {
		return nil, fmt.Errorf("%w: block %d uses rules version %d, and this software implements up to %d",
			ErrUpgradeRequired, next.height, version, protocol.SupportedRulesVersion)
	}
	return &next, nil
}

// Apply executes an operator operation. Unless it returns ReasonNone, nothing has changed.
func (r *Registry) Apply(sender ledger.Address, operation protocol.Operation, balances Balances) protocol.Reason {
	operator := r.findControlledOperator(sender)
	if bond, isBond := operation.(protocol.Bond); isBond {
		return r.applyBond(sender, operator, bond, balances)
	}
	if operator == nil {
		return protocol.ReasonNotOperator
	}
	switch operation := operation.(type) {
	case protocol.SetEndpoint:
		return r.applySetEndpoint(operator, operation)
	case protocol.PriceFeed:
		return r.applyPriceFeed(operator, operation)
	case protocol.Heartbeat:
		// A heartbeat proves that the signing key is available, so the owner cannot send it.
		if sender != operator.Owner {
			return r.applyHeartbeat(operator, operation)
		}
	default:
		if sender == operator.Owner {
			return r.applyOwnerOperation(operator, operation, balances)
		}
	}
	return protocol.ReasonNotOperator
}

func (r *Registry) applyOwnerOperation(operator *Operator, operation protocol.Operation, balances Balances) protocol.Reason {
	switch operation := operation.(type) {
	case protocol.Unbond:
		return r.applyUnbond(operator)
	case protocol.SetSigningKey:
		return r.applySetSigningKey(operator, operation)
	case protocol.Approve:
		return r.applyApprove(operator, operation)
	case protocol.Vote:
		return r.applyVote(operator, operation)
	case protocol.ClaimFees:
		return r.applyClaimFees(operator, balances)
	default:
		return protocol.ReasonMalformedOperation
	}
}

// CompleteRotation records that the ledger executed the outstanding rotation.
func (r *Registry) CompleteRotation() {
	if r.pending == nil {
		panic("registry: a rotation executed, but no set is pending")
	}
	r.distributeFees()
	r.active, r.pending = r.pending, nil
}

// EndBlock takes the block's trading fees and updates approvals, votes, bonds, prices and the
// signer set. If it returns true, the caller must seal the rotation from Active to Pending.
func (r *Registry) EndBlock(fees [protocol.AssetsMax]uint64, balances Balances) (rotationDue bool) {
	r.accrueFees(fees)
	r.tallyApprovals()
	r.tallyVotes()
	r.releaseBonds(balances)
	r.updatePrices()
	if liveWeight, _ := r.SumWeights(r.active); liveWeight < r.active.Authority.Threshold {
		r.outageHeight = r.height
	}
	if r.pending == nil {
		r.pending = r.electSet()
		rotationDue = r.pending != nil
	}
	r.freezeOperators()
	return rotationDue
}

func (r *Registry) searchOperators(owner ledger.Address) (index int, found bool) {
	return slices.BinarySearchFunc(r.operators, owner, func(operator *Operator, target ledger.Address) int {
		return operator.Owner.Compare(target)
	})
}

func (r *Registry) insertOperator(owner ledger.Address) *Operator {
	index, _ := r.searchOperators(owner)
	r.operators = slices.Insert(r.operators, index, &Operator{Member: Member{Owner: owner}})
	return r.operators[index]
}

// modifyOperator returns this block's private copy of a registered operator.
func (r *Registry) modifyOperator(operator *Operator) *Operator {
	index, _ := r.searchOperators(operator.Owner)
	if !r.operators[index].digest.IsZero() {
		private := *r.operators[index]
		private.digest = ledger.Hash{}
		r.operators[index] = &private
	}
	return r.operators[index]
}

// cloneWithout returns a copy of shared without the elements that match.
func cloneWithout[T any](shared []T, match func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(shared), match)
}
