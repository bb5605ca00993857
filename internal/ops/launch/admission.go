package launch

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// ErrKeyProofRequired means that an address that is not yet an operator tried to bond without a node.
var ErrKeyProofRequired = errors.New("a first bond needs the key proof of a node")

// ErrKeyInUse means that a key proof names a key of another operator.
var ErrKeyInUse = errors.New("another operator uses the key")

// ErrBondedWithoutKey means that a transaction's bond executed, but its signing key was rejected.
var ErrBondedWithoutKey = errors.New("the bond was added, but the signing key was not registered")

// Bond adds a decimal amount to owner's bond. A proof also registers a node's signing key. A first
// bond needs one, which keeps a trader's key from bonding by mistake.
func Bond(ctx context.Context, owner *client.Trader, amountText string, proof *KeyProof) (*api.TransactionLookup, error) {
	catalog := &owner.Network().Catalog
	amount, err := catalog.ParseAmount(catalog.BondAsset, amountText)
	if err != nil {
		return nil, err
	}
	if err := owner.CheckAvailable(ctx, catalog.BondAsset, amount); err != nil {
		return nil, err
	}
	if proof != nil {
		return bondWithKey(ctx, owner, amount, proof)
	}
	if _, err := owner.Client().LookupOperator(ctx, owner.Address()); client.IsNotFound(err) {
		return nil, fmt.Errorf("%s is not an operator, and %w", owner.Address(), ErrKeyProofRequired)
	} else if err != nil {
		return nil, err
	}
	return owner.Execute(ctx, protocol.Bond{Amount: amount})
}

// bondWithKey first checks that proof's key is free, because the rules accept the bond and the key separately.
func bondWithKey(ctx context.Context, owner *client.Trader, amount uint64, proof *KeyProof) (*api.TransactionLookup, error) {
	switch holder, err := owner.Client().LookupOperator(ctx, proof.SigningKey.Address()); {
	case client.IsNotFound(err):
	case err != nil:
		return nil, err
	case holder.Operator.Owner != owner.Address():
		return nil, fmt.Errorf("signing key %s: %w (%s)", proof.SigningKey, ErrKeyInUse, holder.Operator.Owner)
	}
	outcome, err := RegisterKey(ctx, owner, proof, protocol.Bond{Amount: amount})
	if rejected, isRejected := errors.AsType[*client.RejectedError](err); isRejected && outcome != nil &&
		len(outcome.Operations) > 0 && outcome.Operations[0].Status == api.OperationApplied {
		return outcome, fmt.Errorf("%w: %s", ErrBondedWithoutKey, rejected.Error())
	}
	return outcome, err
}

// HasSubstitutes reports whether the rules of network let an owner name a substitute key.
func HasSubstitutes(network *api.Network) bool {
	version, err := strconv.ParseUint(network.Parameters[protocol.RulesVersion.String()], 10, 64)
	return err == nil && protocol.GetRules(version).NamesOwners
}

// RegisterKey executes preceding and then names proof's key as owner's signing key and, if the rules name owners, as its
// substitute. The key needs a ledger account to send heartbeats, so the same transaction creates one with a single base unit.
func RegisterKey(
	ctx context.Context, owner *client.Trader, proof *KeyProof, preceding ...protocol.Operation,
) (*api.TransactionLookup, error) {
	if err := proof.checkSubject(owner.Network().ChainID, owner.Address()); err != nil {
		return nil, err
	}
	operations := append(protocol.WrapOperations(preceding...), protocol.WrapOperations(proof.newOperation())...)
	substitute := ledger.Operation{Substitute: &ledger.SetSubstituteKey{Account: owner.Network().CustodyAddress, Key: proof.SigningKey, Proof: proof.Proof}}
	if owner.Network().ChainID.IsEVM() { // Only the owner's own EVM transaction names a substitute. Repeating it changes nothing.
		_, err := owner.ExecuteRequest(ctx, protocol.LaneTransfer, substitute)
		if _, isUnconfirmed := errors.AsType[*client.UnconfirmedError](err); isUnconfirmed { // Settling it would not register the key.
			return nil, fmt.Errorf("name the substitute key: %s; nothing else was sent, so repeat the request", err.Error())
		} else if err != nil {
			return nil, err
		}
		return owner.ExecuteRequest(ctx, protocol.LaneData, operations...)
	}
	if HasSubstitutes(owner.Network()) {
		operations = append(operations, substitute)
	}
	signingAccount, err := owner.Ledger().GetAccount(ctx, proof.SigningKey.Address())
	if err != nil {
		return nil, err
	}
	if signingAccount.Exists {
		return owner.ExecuteRequest(ctx, protocol.LaneData, operations...)
	}
	ownerAccount, err := owner.Ledger().GetAccount(ctx, owner.Address())
	if err != nil {
		return nil, err
	}
	coin, err := findFundingCoin(&owner.Network().Catalog, &ownerAccount, 1)
	if err != nil {
		return nil, fmt.Errorf("signing address %s has no ledger account, which any transfer to it creates: %w",
			signingAccount.Address, err)
	}
	operations = append(operations, ledger.Operation{
		Transfer: &ledger.Transfer{To: signingAccount.Address, Coin: coin, Amount: 1},
	})
	return owner.ExecuteRequest(ctx, protocol.LaneTransfer, operations...)
}
