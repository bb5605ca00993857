package main

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/protocol"
)

const shutdownTimeout = time.Minute

// maker replaces its ladder of quotes after every block.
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
		// A failed update needs no recovery, because the next block replaces every quote.
		if err := m.updateQuotes(ctx); err != nil && ctx.Err() == nil {
			m.logger.Warn("update failed", "height", m.height, "error", err)
		}
	}
	return nil
}

func (m *maker) updateQuotes(ctx context.Context) error {
	nodes := m.trader.Client().WithMinHeight(m.height)
	ladder, err := m.prepareLadder(ctx, nodes)
	if err != nil {
		return err
	}
	operations, err := m.listRenewal(ctx)
	if err != nil {
		return err
	}
	outcome, err := m.trader.Execute(ctx, append(operations, ladder)...)
	if err == nil {
		m.height = max(m.height, outcome.Height)
		m.logger.Info("sent an update", "height", m.height, "summary", outcome.Operations[len(operations)].Summary)
	}
	return err
}

func (m *maker) convertToPeriod(blockCount uint64) client.Period {
	return client.Period{Duration: time.Duration(blockCount) * m.blockInterval}
}

// listRenewal returns the operation that sets the dead-man switch, if the maker has one. A ladder that follows it in one transaction
// places quotes only while the switch is set, however late it arrives. The operation holds a signed time, which no node can move.
func (m *maker) listRenewal(ctx context.Context) ([]protocol.Operation, error) {
	if m.cancelAfterBlocks == 0 {
		return nil, nil
	}
	expiry, err := m.trader.ResolvePeriod(ctx, m.convertToPeriod(m.cancelAfterBlocks))
	return []protocol.Operation{expiry.NewSwitch()}, err
}

func (m *maker) prepareLadder(ctx context.Context, nodes *client.Client) (protocol.ReplaceLadder, error) {
	rules, err := m.trader.GetMarketRules(ctx, m.marketID)
	if err != nil || rules.IsHalted {
		return protocol.ReplaceLadder{Market: m.marketID}, err // Quotes that rest through a halt would be stale when it ends.
	}
	fairPrice, err := m.getFairPrice(ctx, nodes)
	ladder := m.buildLadder(fairPrice, rules.TickSize)
	ladder.FirstID = m.trader.ReserveOrderIDs(ladder.CountQuotes())
	return ladder, err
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
	return m.trader.WaitAllFinal(ctx)
}
