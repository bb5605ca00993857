package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// controlsRulesVersion is the first rules version with trade-only keys and the dead-man switch.
const controlsRulesVersion = 2

// ErrTradeOnlyKey means that a Trader with TraderOptions.Account was asked for more than a trade-only key may do.
var ErrTradeOnlyKey = errors.New("a trade-only key can only place, replace and cancel orders")

// ErrUnusedAccount means that a cancel-all or a dead-man switch concerned an address that has never held funds on the
// exchange. The usual cause is a trade-only key without TraderOptions.Account.
var ErrUnusedAccount = errors.New("the address has never held funds on the exchange")

// ErrDisputedSwitch is the cause of an *UnconfirmedError for a switch whose period may be wrong.
var ErrDisputedSwitch = errors.New("the switch is set, but the nodes disagree on the height or the block interval from which its period was " +
	"computed; list a third node, or only one that you trust")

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

// GrantTradeKey lets the key with the given address trade for this account for the next blockCount blocks.
// Granting a key again sets its expiry.
//
// A key can send only from a ledger account, so the same transaction creates a missing one with one base unit
// of a coin. If all of the owner's coins are on the exchange, that transaction withdraws the minimum to the key instead.
func (t *Trader) GrantTradeKey(ctx context.Context, key ledger.Address, blockCount uint32) (*api.TransactionLookup, error) {
	switch {
	case t.isDelegated():
		return nil, ErrTradeOnlyKey
	case key.IsZero() || key == t.Address() || key == t.network.CustodyAddress:
		return nil, fmt.Errorf("trade key %s is the zero address, the account itself or custody", key)
	case blockCount == 0:
		return nil, errors.New("the grant would last 0 blocks, expected at least 1")
	}
	creation, err := t.buildAccountCreation(ctx, key)
	if err != nil {
		return nil, err
	}
	if err := t.checkControls(ctx); err != nil {
		return nil, err
	}
	height, err := t.resolveHeight(ctx, true)
	if err != nil {
		return nil, err
	}
	lane := protocol.LaneData
	if len(creation) > 0 && creation[0].Transfer != nil {
		lane = protocol.LaneTransfer // A transfer may wait for the ledger's transfer cap, and must not delay the owner's cancels.
	}
	grant := protocol.GrantTradeKey{Key: key, ExpiryHeight: height.value + uint64(blockCount)}
	request := Request{Key: t.key, Lane: t.selectTradeKeyLane(key, lane), Operations: append(protocol.WrapOperations(grant), creation...)}
	defer t.endPreflightReuse()
	return t.executeOnExchange(ctx, request, sendOptions{anchor: height.anchor})
}

// buildAccountCreation returns the operation that creates the ledger account of address, or nothing if it exists.
func (t *Trader) buildAccountCreation(ctx context.Context, address ledger.Address) ([]ledger.Operation, error) {
	account, err := t.Ledger().GetAccount(ctx, address)
	if err != nil || account.Exists {
		return nil, err
	}
	wallet, err := t.Ledger().GetAccount(ctx, t.Address())
	if err != nil {
		return nil, err
	}
	for _, asset := range t.network.Catalog.Assets {
		if wallet.Balances[asset.Symbol] > 0 {
			return []ledger.Operation{{Transfer: &ledger.Transfer{To: address, Coin: asset.Symbol, Amount: 1}}}, nil
		}
	}
	current, err := t.readPreflight(ctx, preflightRequest{})
	if err != nil {
		return nil, err
	}
	for index, asset := range t.network.Catalog.Assets {
		if amount := max(asset.WithdrawalMin, 1); asset.IsCoin && current.checkAvailable(asset, amount) == nil {
			return protocol.WrapOperations(protocol.Withdraw{Asset: protocol.AssetID(index), Amount: amount, To: address}), nil
		}
	}
	return nil, fmt.Errorf("%s needs a ledger account, which any transfer to it creates, but %s has no coins", address, t.Address())
}

// RevokeTradeKey ends the grant to the key with the given address. The account's open orders stay.
func (t *Trader) RevokeTradeKey(ctx context.Context, key ledger.Address) (*api.TransactionLookup, error) {
	if err := t.checkControls(ctx); err != nil {
		return nil, err
	}
	// A grant that creates the key's account is in the transfer lane, and a revocation in the data lane can overtake it.
	revocation := protocol.RevokeTradeKey{Key: key}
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
	selectedLane := defaultLane
	t.sender.updateTracker(func(tracked *tracker) {
		for _, laneIndex := range []uint8{protocol.LaneData, protocol.LaneTransfer} {
			entries := cmp.Or(tracked.accounts[t.keyAddress], new(account)).lanes[laneIndex].entries
			if slices.ContainsFunc(entries, func(e *entry) bool { return slices.ContainsFunc(e.transaction.Operations, concernsKey) }) {
				selectedLane = laneIndex
			}
		}
	})
	return selectedLane
}

// CancelAllAfter sets the dead-man switch: unless it is set again, the exchange cancels all of the account's
// orders once blockCount more blocks have passed. A blockCount of 0 turns the switch off. It returns
// ErrUnusedAccount if it has set the switch of a trade-only key's own address, which protects no order, and an
// *UnconfirmedError if no node says whether that applies, or if the switch is set from a value that a node disputes.
func (t *Trader) CancelAllAfter(ctx context.Context, blockCount uint32) (*api.TransactionLookup, error) {
	if err := t.checkControls(ctx); err != nil {
		return nil, err
	}
	var schedule protocol.ScheduleCancelAll
	var height, interval *survey
	if blockCount > 0 {
		var err error
		if height, err = t.resolveHeight(ctx, false); err != nil {
			return nil, err
		}
		schedule.Height, interval = height.value+uint64(blockCount)+1, t.intervalSurvey.Swap(nil)
	}
	// A file has no outcome with which to report a dispute.
	if t.key == nil && (height.waitForVotes().isDisputed() || interval.waitForVotes().isDisputed()) {
		return nil, fmt.Errorf("%w to confirm the switch's period: the nodes disagree on the height or the block interval; "+
			"list a third node, or only one that you trust", ErrUnavailable)
	}
	defer t.endPreflightReuse()
	return t.executeOperations(ctx, sendOptions{checkOutcome: func(outcome *api.TransactionLookup) error {
		if rejection := interpretOutcome(t.keyAddress, outcome); rejection != nil || !(height.isDisputed() || interval.isDisputed()) {
			return rejection
		}
		return ErrDisputedSwitch
	}}, schedule)
}

// checkControls returns an error if the rules in force lack this file's operations.
func (t *Trader) checkControls(ctx context.Context) error {
	version, err := t.getRulesVersion(ctx, controlsRulesVersion)
	if err == nil && version < controlsRulesVersion {
		err = fmt.Errorf("the network runs rules version %d; trade-only keys and the dead-man switch need version %d",
			version, controlsRulesVersion)
	}
	return err
}

// getRulesVersion returns the rules version in force. That never falls, so a cached version of at least sufficientVersion is returned at once.
func (t *Trader) getRulesVersion(ctx context.Context, sufficientVersion uint64) (uint64, error) {
	version, err := parseParameter(t.network, protocol.RulesVersion)
	if err != nil || version >= sufficientVersion {
		return version, err
	}
	height, err := t.getClaimedHeight(ctx)
	if err != nil {
		return 0, err
	}
	nodes := t.getRetryingClient()
	nodes.heightMin = height // Unlike WithMinHeight, this lets reviseHeight lower a false height.
	network, err := nodes.GetNetwork(ctx)
	if err != nil {
		return 0, err
	}
	return parseParameter(network, protocol.RulesVersion)
}
