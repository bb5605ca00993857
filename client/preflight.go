package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/url"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// liveStatusTime is how long a Trader relies on a node's statement that the exchange runs, except for a deposit.
// Any other request to a halted exchange moves no funds.
const liveStatusTime = time.Minute

// streamPreflightTime is how long a preflight can serve orders while a stream reports the state of the exchange.
const streamPreflightTime = 10 * time.Minute

// reuseBalanceDivisor is the part of a balance that orders may take from an old preflight. The rest covers their fees.
const reuseBalanceDivisor = 2

// preflight is an api.Preflight, and the time and the Trader's committedAmounts at its request.
type preflight struct {
	*api.Preflight
	requestTime      time.Time
	committedAmounts [protocol.AssetsMax]uint64
}

func (p preflight) isYoungerThan(age time.Duration) bool { return time.Since(p.requestTime) < age }

func (p preflight) getStatus() *api.Status {
	return &api.Status{State: p.State, AsOf: p.AsOf, Detail: p.Detail, Halt: p.Halt, Settlement: p.Settlement}
}

// preflightRequest selects the optional parts of an api.Preflight.
type preflightRequest struct {
	// market is a symbol, or "".
	market             string
	needsLedgerAccount bool
	// needsCurrent makes the read wait while every node is stale, as during an election.
	needsCurrent bool
}

// readPreflight reads everything that the checks of one request need, from a live node if there is one. The same read
// supplies the sequence numbers for the Trader's first request.
func (t *Trader) readPreflight(ctx context.Context, request preflightRequest) (preflight, error) {
	// A payment also updates known numbers. If another program has used one long ago, no node could prove the payment's failure.
	needsSequences := !t.isDelegated() && (t.sender.acceptsNodeAccount(t.keyAddress) || (request.needsLedgerAccount && t.sender.isAccountCurrent(t.keyAddress)))
	nodes := t.getRetryingClient()
	nodes.caller.ShedsLoad, nodes.caller.RefusesStale, nodes.caller.NeedsRoute = request.market != "", request.needsCurrent, true
	query := setQuery(setQuery(url.Values{}, "market", request.market), "min_height", nodes.heightMin)
	setQuery(query, "ledger_account", request.needsLedgerAccount || needsSequences)
	t.mutex.Lock()
	result := preflight{requestTime: time.Now(), committedAmounts: t.committedAmounts}
	t.mutex.Unlock()
	var err error
	result.Preflight, err = nodepool.ReadPreferred(ctx, nodes.caller.WithoutNetworkCheck(), formatAccountPath(t.Address(), "preflight?"+query.Encode()),
		func(response *api.Preflight) bool {
			return !t.isOtherCustody(response.CustodyAddress) && nodepool.IsSelectable(preflight{Preflight: response}.getStatus())
		})
	t.lowerFalseHeight(ctx, nodes.heightMin, err)
	switch {
	case err != nil && nodes.caller.ShedsLoad:
		return result, explainOverload(err)
	case err != nil:
		return result, err
	case t.isOtherCustody(result.CustodyAddress):
		t.forgetPreflights()
		return result, fmt.Errorf("%w: custody is now %s, but was %s when this trader connected; nothing was sent",
			ErrOtherExchange, result.CustodyAddress, t.network.CustodyAddress)
	case (request.market != "" && result.Market == nil) || (query.Has("ledger_account") && result.LedgerAccount == nil):
		return result, errors.New("node returned a preflight without the requested market or ledger account")
	case needsSequences && !result.Stale && result.LedgerAccount.Exists:
		account := result.LedgerAccount
		sequences, err := t.sender.confirmSequences(ctx, t.keyAddress, account.PendingSequences)
		if err != nil {
			return result, err
		}
		t.sender.SetAccount(ledger.Account{Address: t.keyAddress, AuthorityVersion: account.AuthorityVersion, PendingSequences: sequences})
	}
	t.sender.rulesVersion.Observe(result.RulesVersion, result.Stale)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.preflightsByMarket[request.market] = result; !result.requestTime.Before(t.lastPreflight.requestTime) {
		t.lastPreflight = result
	}
	t.liveTime = time.Time{}
	if result.State == api.StateLive {
		t.liveTime = result.requestTime
	}
	return result, nil
}

func (t *Trader) isOtherCustody(address ledger.Address) bool {
	return !address.IsZero() && address != t.network.CustodyAddress
}

// forgetPreflights makes the next request read the state of the exchange.
func (t *Trader) forgetPreflights() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.client.connections.lastNetwork.Store(nil)
	clear(t.preflightsByMarket)
	t.lastPreflight, t.liveTime = preflight{}, time.Time{}
}

// combinePreflights returns the newest preflight, with the last one's part for market or with none. It is zero before the first.
func (t *Trader) combinePreflights(market string) preflight {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	combined := t.lastPreflight
	if combined.Preflight != nil {
		combined.Preflight = new(*combined.Preflight)
		if combined.Market = nil; t.preflightsByMarket[market].Preflight != nil {
			combined.Market = t.preflightsByMarket[market].Market
		}
	}
	return combined
}

// checkOrder calls check with a preflight of market. An order executes in a later block than any preflight describes, so
// one of the last block interval is as good as a new one. Only a new one may fail the check.
// An older preflight that has passed the check also serves if canReuse accepts it.
func (t *Trader) checkOrder(ctx context.Context, market string, canReuse func(preflight) bool, check func(preflight) error) error {
	t.mutex.Lock()
	cached, isCached := t.preflightsByMarket[market]
	isRecent := isCached && cached.Height >= t.observedHeight && cached.isYoungerThan(t.sender.blockInterval)
	t.mutex.Unlock()
	if isCached && check(cached) == nil && (isRecent || canReuse(cached)) {
		return nil
	}
	startTime := time.Now()
	current, err := t.joinPreflight(ctx, market)
	if err != nil {
		return err
	}
	if err := check(current); err == nil || !current.requestTime.Before(startTime) {
		return err
	}
	current, err = t.readPreflight(ctx, preflightRequest{market: market})
	if err != nil {
		return err
	}
	return check(current)
}

// canReusePreflight reports whether old suffices for order. The balance must be ample even if every order since then still holds its funds.
func (t *Trader) canReusePreflight(old preflight, order protocol.PlaceOrder, ageMax time.Duration) bool {
	if t.options.Confirmation == ConfirmSubmitted {
		return false // Neither the Trader nor its caller would see the rejections that an outdated preflight causes.
	}
	asset, amount := t.computeRequiredFunds(order)
	t.mutex.Lock()
	amount += t.orderedAmounts[asset] - old.committedAmounts[asset]
	isValid := old.requestTime.After(t.reuseStartTime) && old.isYoungerThan(ageMax)
	t.mutex.Unlock()
	return isValid && nodepool.IsCurrent(old.getStatus()) && order.Type == protocol.LimitOrder &&
		old.checkAvailable(t.Catalog().Assets[asset], min(amount, math.MaxUint64/reuseBalanceDivisor)*reuseBalanceDivisor) == nil
}

// addOrderFunds adds what a limit order offers to totals, which is t.orderedAmounts or t.committedAmounts.
func (t *Trader) addOrderFunds(totals *[protocol.AssetsMax]uint64, order protocol.PlaceOrder) {
	asset, amount := t.computeRequiredFunds(order)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	totals[asset] += amount
}

// endPreflightReuse must follow a rejected order, and each other request that may have lowered a balance on the exchange.
func (t *Trader) endPreflightReuse() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.reuseStartTime = time.Now()
}

// joinPreflight shares one read among concurrent orders, so that a slow node does not get more of them.
func (t *Trader) joinPreflight(ctx context.Context, market string) (preflight, error) {
	results := t.preflightReads.DoChan(market, func() (any, error) {
		return t.readPreflight(t.sender.lifetime, preflightRequest{market: market})
	})
	select {
	case result := <-results:
		if t.sender.lifetime.Err() != nil {
			return preflight{}, ErrClosed
		}
		return result.Val.(preflight), result.Err
	case <-ctx.Done():
		return preflight{}, nodepool.GetContextError(ctx)
	}
}

// checkAvailable returns an *InsufficientFundsError unless the available balance is at least required base units.
func (p preflight) checkAvailable(asset protocol.Asset, required uint64) error {
	text, found := p.Available[asset.Symbol]
	if !found && asset.IsListed() {
		text = "0"
	}
	available, err := protocol.ParseAmount(text, asset.Decimals)
	if err != nil {
		return fmt.Errorf("node returned an invalid balance of %s: %w", asset.Symbol, err)
	}
	if available < required {
		return &InsufficientFundsError{Asset: asset, Required: required, Available: available}
	}
	return nil
}

// checkExchange returns an error if the exchange is in no state to receive operations.
func (t *Trader) checkExchange(ctx context.Context, operations []ledger.Operation) error {
	isDeposit := hasDeposit(t.network, operations)
	t.mutex.Lock()
	isKnownLive := time.Since(t.liveTime) < liveStatusTime
	t.mutex.Unlock()
	if !isDeposit && (isKnownLive || t.sender.hasLiveStream()) {
		return t.checkNotClosed(operations)
	}
	current, err := t.readPreflight(ctx, preflightRequest{needsCurrent: isDeposit})
	if err != nil {
		return err
	}
	return cmp.Or(t.checkStatus(current.getStatus(), isDeposit), t.checkNotClosed(operations))
}

// checkNotClosed refuses the exchange's operations if the last preflight shows that a closing has ended. An operation names no
// exchange, so a successor on the same ledger would execute what this one reports as rejected. A key rotation is meant for both.
func (t *Trader) checkNotClosed(operations []ledger.Operation) error {
	t.mutex.Lock()
	last := t.lastPreflight.Preflight
	t.mutex.Unlock()
	if last == nil || last.Settlement.Closing == nil || last.Settlement.Closing.Stage != api.ClosingClosed {
		return nil
	}
	hasKind := func(kind ledger.OperationKind) bool {
		return slices.ContainsFunc(operations, func(operation ledger.Operation) bool { return operation.Kind() == kind })
	}
	if !hasKind(ledger.KindData) || hasKind(ledger.KindSetAuthority) {
		return nil
	}
	return fmt.Errorf("%w, because %s", ErrVenueClosed, last.Settlement.Closing.Describe())
}

func (t *Trader) checkStatus(status *api.Status, isDeposit bool) error {
	// A halted exchange executes nothing. A stale node can forward a cancel, but it cannot tell whether custody is
	// still safe to pay into.
	if status.State == api.StateHalted || (isDeposit && !nodepool.IsCurrent(status)) {
		return fmt.Errorf("the node is %s at block %d, so nothing was sent: %s", status.State, status.Height, status.Detail)
	}
	if closing := status.Settlement.Closing; isDeposit && closing.HasBegun() {
		return fmt.Errorf("%w, because %s", ErrVenueClosed, closing.Describe())
	}
	problem := DescribeSettlement(status.Settlement)
	if isDeposit && problem != "" && !t.options.AllowStalledDeposits {
		return fmt.Errorf("%w, because %s", ErrSettlementStalled, problem)
	}
	return nil
}
