package main

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	shutdownTimeout = time.Minute
	openOrdersMax   = 10_000
)

// maker compares its open orders with the expected quotes after every block and corrects them.
type maker struct {
	*quoter
	trader *client.Trader
	logger *slog.Logger
	// height is the newest block that the maker has seen. No read may be older, even after a failover.
	height uint64
	// blockInterval converts the periods to durations, which need no read and no current node.
	blockInterval time.Duration
}

func newMaker(trader *client.Trader, settings strategy, logger *slog.Logger) (*maker, error) {
	quoter, err := newQuoter(&trader.Network().Catalog, settings)
	return &maker{quoter: quoter, trader: trader, logger: logger}, err
}

// quoteUntilDone quotes until ctx ends, and then cancels the account's orders in the market.
func (m *maker) quoteUntilDone(ctx context.Context) error {
	intervalMs, err := m.trader.GetBlockIntervalMs(ctx, false)
	if err != nil {
		return err
	}
	m.blockInterval = time.Duration(intervalMs) * time.Millisecond
	// Setting the switch first also stops a maker whose key has no grant.
	if err := m.setSwitch(ctx, m.cancelAfterBlocks); err != nil {
		return err
	}
	for isCursorExpired := true; isCursorExpired; {
		err = m.followBlocks(ctx)
		refusal, isRefusal := errors.AsType[*api.Error](err)
		isCursorExpired = isRefusal && refusal.Code == api.CodeCursorExpired
	}
	if ctx.Err() != nil {
		err = nil
	}
	return errors.Join(err, m.cancelQuotes(context.WithoutCancel(ctx)))
}

func (m *maker) followBlocks(ctx context.Context) error {
	for message, err := range m.trader.Client().Subscribe(ctx, client.Subscription{Topic: api.TopicBlocks}) {
		if err != nil {
			return err
		}
		if message.Height < m.height {
			continue
		}
		m.height = message.Height
		// A failed update needs no recovery, because the next block starts from the exchange's state.
		if err := m.updateQuotes(ctx); err != nil && ctx.Err() == nil {
			m.logger.Warn("update failed", "height", m.height, "error", err)
		}
	}
	return nil
}

func (m *maker) updateQuotes(ctx context.Context) error {
	nodes := m.trader.Client().WithMinHeight(m.height)
	operations, err := m.listRenewal(ctx, nodes)
	if err != nil {
		return err
	}
	updates, err := m.listUpdates(ctx, nodes)
	if err != nil {
		return err
	}
	operations = append(operations, updates...)
	if len(operations) == 0 {
		return nil
	}
	outcome, err := m.trader.Execute(ctx, operations...)
	if outcome != nil {
		m.height = max(m.height, outcome.Height)
		m.logger.Info("sent an update", "height", m.height, "operation_count", len(operations))
	}
	return err
}

func (m *maker) convertToPeriod(blockCount uint64) client.Period {
	return client.Period{Duration: time.Duration(blockCount) * m.blockInterval}
}

// listRenewal returns the operation that sets the dead-man switch, unless over half of its period remains. The operation holds
// a signed time, so a node that lies about its height can only make the switch fire early.
func (m *maker) listRenewal(ctx context.Context, nodes *client.Client) ([]protocol.Operation, error) {
	controls, err := nodes.GetControls(ctx, m.trader.Address())
	if err != nil || m.cancelAfterBlocks == 0 || controls.CancelAllHeight > controls.Height+m.cancelAfterBlocks/2 {
		return nil, err
	}
	expiry, err := m.trader.ResolvePeriod(ctx, m.convertToPeriod(m.cancelAfterBlocks))
	return []protocol.Operation{expiry.NewSwitch()}, err
}

func (m *maker) listUpdates(ctx context.Context, nodes *client.Client) ([]protocol.Operation, error) {
	rules, err := m.trader.GetMarketRules(ctx, m.marketID)
	if err != nil {
		return nil, err
	}
	fairPrice, err := m.getFairPrice(ctx, nodes)
	if err != nil {
		return nil, err
	}
	open, err := client.CollectPages(openOrdersMax, func(page client.PageRequest) (*api.Page[api.Order], error) {
		return nodes.ListOrders(ctx, m.trader.Address(), client.OrderFilter{Market: m.market}, page)
	})
	switch {
	case err != nil:
		return nil, err
	case !rules.IsHalted:
		expiry, err := m.trader.ResolvePeriod(ctx, m.convertToPeriod(quoteLifetimeBlocks))
		return m.planUpdates(open, fairPrice, rules.TickSize, expiry), err
	case len(open.Items) > 0:
		// Quotes that rest through a halt would be stale when it ends.
		return []protocol.Operation{protocol.CancelAll{Market: m.marketID}}, nil
	default:
		return nil, nil
	}
}

// getFairPrice returns the price to quote around, in base units of the coin.
func (m *maker) getFairPrice(ctx context.Context, nodes *client.Client) (uint64, error) {
	limit, err := nodes.GetLimit(ctx)
	if err != nil {
		return 0, err
	}
	return m.catalog.ParseAmount(m.catalog.Markets[m.marketID].Coin, limit.Prices[m.market])
}

// setSwitch leaves the account's dead-man switch alone if the maker runs without one.
func (m *maker) setSwitch(ctx context.Context, blockCount uint64) error {
	if m.cancelAfterBlocks == 0 {
		return nil
	}
	_, err := m.trader.CancelAllAfterPeriod(ctx, m.convertToPeriod(blockCount))
	return err
}

func (m *maker) cancelQuotes(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, shutdownTimeout)
	defer cancel()
	if _, err := m.trader.CancelAll(ctx, m.market); err != nil {
		return err
	}
	if err := m.setSwitch(ctx, 0); err != nil {
		return err
	}
	return ignoreRejectedQuotes(m.trader.WaitAllFinal(ctx))
}

// ignoreRejectedQuotes removes from the result of WaitAllFinal the updates that a fork has turned into rejections, or the reverse.
// Later updates and the cancel-all have replaced them.
func ignoreRejectedQuotes(err error) error {
	joined, isJoined := err.(interface{ Unwrap() []error })
	if !isJoined {
		return err
	}
	return errors.Join(slices.DeleteFunc(slices.Clone(joined.Unwrap()), func(failure error) bool {
		rejection, isRejected := errors.AsType[*client.RejectedError](failure)
		return errors.Is(failure, client.ErrExecutedAfterRejection) ||
			(isRejected && slices.Contains([]string{"place_order", "replace_order", "cancel_order"}, rejection.Kind))
	})...)
}
