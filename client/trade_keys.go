package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// ErrTradeOnlyKey means that a Trader with TraderOptions.Account was asked for more than a trade-only key may do.
var ErrTradeOnlyKey = errors.New("a trade-only key can only place, replace and cancel orders")

// ErrUnusedAccount means that a cancel-all or a dead-man switch concerned an address that has never held funds on the
// exchange, or that of a key which last traded for another account. The usual cause is a trade-only key without
// TraderOptions.Account. A key that does mean its own address can name it there.
var ErrUnusedAccount = errors.New("the call covers no order, because the address is unused")

func (t *Trader) isDelegated() bool { return t.Address() != t.keyAddress }

func (t *Trader) delegateOperations(operations []protocol.Operation) ([]protocol.Operation, error) {
	if !t.isDelegated() {
		return operations, nil
	}
	delegated := make([]protocol.Operation, len(operations))
	for index, operation := range operations {
		if !protocol.IsDelegable(operation) {
			return nil, ErrTradeOnlyKey
		}
		delegated[index] = protocol.Delegated{Account: t.Address(), Operation: operation}
	}
	return delegated, nil
}

// GrantTradeKey is GrantTradeKeyFor with a period in blocks.
func (t *Trader) GrantTradeKey(ctx context.Context, key ledger.Address, blockCount uint32) (*api.TransactionLookup, error) {
	return t.GrantTradeKeyFor(ctx, key, Period{BlockCount: blockCount})
}

// GrantTradeKeyFor lets the key with the given address trade for this account for period. Granting a key again sets its expiry.
//
// A key can send only from a ledger account, so the same transaction creates a missing one with one base unit
// of a coin. If all of the owner's coins are on the exchange, that transaction withdraws the minimum to the key instead.
func (t *Trader) GrantTradeKeyFor(ctx context.Context, key ledger.Address, period Period) (*api.TransactionLookup, error) {
	return t.GrantTradeKeyWithAllowance(ctx, key, period, 0)
}

// GrantTradeKeyWithAllowance is GrantTradeKeyFor with the number of relay fees that the key may cost the account on an EVM chain.
// A thief of the key can collect that many. 0 stands for protocol.DefaultFeeAllowance, and each grant replaces what remains.
func (t *Trader) GrantTradeKeyWithAllowance(ctx context.Context, key ledger.Address, period Period, feeAllowance uint32) (_ *api.TransactionLookup, err error) {
	ctx, registration := t.sender.registerOperation(ctx, protocol.GrantTradeKey{Key: key})
	defer registration.finish(&err)
	switch {
	case feeAllowance != 0 && !t.network.ChainID.IsEVM():
		return nil, fmt.Errorf("the fee allowance is %d, but only an EVM chain has relay fees", feeAllowance)
	case t.isDelegated():
		return nil, ErrTradeOnlyKey
	case key.IsZero() || key == t.Address() || key == t.network.CustodyAddress:
		return nil, fmt.Errorf("trade key %s is the zero address, the account itself or custody", key)
	}
	creation, err := t.buildAccountCreation(ctx, key)
	if err != nil {
		return nil, err
	}
	expiry, err := t.ResolvePeriod(ctx, period)
	if err != nil {
		return nil, err
	}
	lane := protocol.LaneData
	if len(creation) > 0 && creation[0].Transfer != nil {
		lane = protocol.LaneTransfer // A transfer may wait for the ledger's transfer cap, and must not delay the owner's cancels.
	}
	grant := protocol.GrantTradeKey{Key: key, ExpiryHeight: expiry.Height, Deadline: expiry.Deadline, FeeAllowance: feeAllowance}
	request := Request{Key: t.key, Lane: t.selectTradeKeyLane(key, lane), Operations: append(protocol.WrapOperations(grant), creation...)}
	defer t.endPreflightReuse()
	return t.executeOnExchange(ctx, request, sendOptions{registration: registration})
}

// buildAccountCreation returns the operation that creates the ledger account of address, or nothing if it exists.
func (t *Trader) buildAccountCreation(ctx context.Context, address ledger.Address) ([]ledger.Operation, error) {
	if t.network.ChainID.IsEVM() { // Every address can send there. A node that denied it could have coins paid to an Ed25519 address.
		return nil, nil
	}
	account, err := t.Ledger().GetAccount(ctx, address)
	if err != nil || account.Exists {
		return nil, err
	}
	wallet, err := t.Ledger().GetAccount(ctx, t.Address())
	if err != nil {
		return nil, err
	}
	for _, asset := range t.Catalog().Assets {
		if wallet.Balances[asset.Symbol] > 0 {
			return []ledger.Operation{{Transfer: &ledger.Transfer{To: address, Coin: asset.Symbol, Amount: 1}}}, nil
		}
	}
	current, err := t.readPreflight(ctx, preflightRequest{})
	if err != nil {
		return nil, err
	}
	for index, asset := range t.Catalog().Assets {
		if amount := max(asset.WithdrawalMin, 1); asset.IsCoin && current.checkAvailable(asset, amount) == nil {
			return protocol.WrapOperations(protocol.Withdraw{Asset: protocol.AssetID(index), Amount: amount, To: address}), nil
		}
	}
	return nil, fmt.Errorf("%s needs a ledger account, which any transfer to it creates, but %s has no coins", address, t.Address())
}

// RevokeTradeKey ends the grant to the key with the given address. The account's open orders stay.
func (t *Trader) RevokeTradeKey(ctx context.Context, key ledger.Address) (*api.TransactionLookup, error) {
	revocation := protocol.RevokeTradeKey{Key: key}
	if t.wallet != nil {
		return t.Execute(ctx, revocation)
	}
	// A grant that creates the key's account is in the transfer lane, and a revocation in the data lane can overtake it.
	if t.selectTradeKeyLane(key, protocol.LaneData) == protocol.LaneData {
		outcome, err := t.Execute(ctx, revocation)
		if rejection, isRejected := errors.AsType[*RejectedError](err); !isRejected || rejection.Reason.Code != protocol.ReasonUnknownTradeKey.String() {
			return outcome, err
		}
	}
	return t.ExecuteRequest(ctx, protocol.LaneTransfer, protocol.WrapOperations(revocation)...)
}

// selectTradeKeyLane returns the lane in which the Trader delivers a grant or a revocation of key, or else defaultLane.
// The ledger orders transactions only within a lane, and a fork can delay any that is not final.
func (t *Trader) selectTradeKeyLane(key ledger.Address, defaultLane uint8) uint8 {
	concernsKey := func(operation ledger.Operation) bool {
		decoded, _ := protocol.DecodeOperation(operation.Data)
		grant, isGrant := decoded.(protocol.GrantTradeKey)
		revocation, isRevocation := decoded.(protocol.RevokeTradeKey)
		return (isGrant && grant.Key == key) || (isRevocation && revocation.Key == key)
	}
	t.sender.mutex.Lock()
	defer t.sender.mutex.Unlock()
	for _, laneIndex := range []uint8{protocol.LaneTransfer, protocol.LaneData} {
		if slices.ContainsFunc(t.listPending(laneIndex), func(e *entry) bool { return slices.ContainsFunc(e.transaction.Operations, concernsKey) }) {
			return laneIndex
		}
	}
	return defaultLane
}
