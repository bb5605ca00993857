package main

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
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
}

func newMaker(trader *client.Trader, settings strategy, logger *slog.Logger) (*maker, error) {
	quoter, err := newQuoter(&trader.Network().Catalog, settings)
	return &maker{quoter: quoter, trader: trader, logger: logger}, err
}

// quoteUntilDone quotes until ctx ends, and then cancels the account's orders in the market.
func (m *maker) quoteUntilDone(ctx context.Context) error {
	var err error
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
	limit, err := nodes.GetLimit(ctx)
	if err != nil {
		return err
	}
	referencePrice, err := m.catalog.ParseAmount(m.catalog.Markets[m.marketID].Coin, limit.Prices[m.market])
	if err != nil {
		return err
	}
	open, err := client.CollectPages(openOrdersMax, func(page client.PageRequest) (*api.Page[api.Order], error) {
		return nodes.ListOrders(ctx, m.trader.Address(), client.OrderFilter{Market: m.market}, page)
	})
	if err != nil {
		return err
	}
	operations := m.planUpdates(open, referencePrice)
	if len(operations) == 0 {
		return nil
	}
	outcome, err := m.trader.Execute(ctx, operations...)
	if outcome != nil {
		m.height = max(m.height, outcome.Height)
		m.logger.Info("updated quotes", "height", m.height, "reference_price", limit.Prices[m.market],
			"operation_count", len(operations))
	}
	return err
}

func (m *maker) cancelQuotes(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, shutdownTimeout)
	defer cancel()
	if _, err := m.trader.CancelAll(ctx, m.market); err != nil {
		return err
	}
	return m.trader.WaitAllFinal(ctx)
}
