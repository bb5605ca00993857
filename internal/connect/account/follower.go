package account

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// follower applies the final blocks of one subscription to the store.
type follower struct {
	*Account
	// blockAdded wakes the reader of the balances.
	blockAdded wait.Signal

	mutex  sync.Mutex
	chain  Chain
	buffer Buffer
	// snapshot, unless nil, replaces the updates up to its block once that is final.
	snapshot *snapshot
	// balanceReads holds the reads whose block is not final, oldest first.
	balanceReads []*api.Balances
	headHeight   uint64
	isSubscribed bool
}

func (a *Account) followAccount(ctx context.Context) {
	needsSnapshot := a.getBlock() == ledger.BlockRef{}
	for ctx.Err() == nil {
		f := &follower{Account: a, blockAdded: wait.NewSignal()}
		err := f.run(ctx, needsSnapshot)
		a.updateState(func(state *State) { state.Balances = nil })
		problem, isRefused := errors.AsType[*api.Error](err)
		isExpired := isRefused && problem.Code == api.CodeCursorExpired
		if isExpired && !needsSnapshot {
			a.logger.Info("reading the missed blocks from the history", "after_height", a.getBlock().Height)
		} else if ctx.Err() == nil {
			a.logger.Warn("following the account failed, and is repeated", "error", err)
			wait.Sleep(ctx, retryDelay)
		}
		needsSnapshot = isExpired || (needsSnapshot && !f.isSubscribed) || f.snapshot != nil
	}
}

// run returns only an error.
func (f *follower) run(ctx context.Context, needsSnapshot bool) (err error) {
	start := f.getBlock()
	cursor := api.StreamCursor{BlockRef: start, FinalHeight: start.Height}
	if needsSnapshot {
		if f.snapshot, err = f.readSnapshot(ctx); err != nil {
			return err
		}
		cursor = api.NewStreamCursor(f.snapshot.AsOf)
	}
	ctx, cancel := context.WithCancel(ctx)
	var reader sync.WaitGroup
	defer reader.Wait()
	defer cancel()
	reader.Go(func() { f.readBalances(ctx) })
	subscriptions := []client.Subscription{
		{Topic: api.TopicAccountPrefix + f.trader.Address().String(), Cursor: cursor.String()},
		{Topic: api.TopicBlocks, Cursor: cursor.String()},
	}
	for message, err := range f.nodes.Subscribe(ctx, subscriptions...) {
		if err == nil {
			err = f.handleMessage(ctx, message)
		}
		if err != nil {
			return err
		}
	}
	return errors.New("the subscription has ended")
}

func (f *follower) handleMessage(ctx context.Context, message *api.StreamMessage) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if message.Topic == api.TopicBlocks {
		f.chain.Observe(message)
		f.headHeight = message.Height
		f.blockAdded.Send()
	} else {
		f.buffer.Observe(message)
		f.isSubscribed = true
	}
	if f.snapshot != nil {
		switch {
		case message.Type == api.MessageRollback && message.Height < f.snapshot.Height:
			return errors.New("a fork has replaced the block at which the open orders were read")
		case !f.chain.isFinal(f.snapshot.getBlock()):
			return nil
		}
		if err := f.applySnapshot(ctx, f.snapshot); err != nil {
			return err
		}
		f.snapshot = nil
	}
	return f.applyFinalMessages()
}

func (f *follower) applyFinalMessages() error {
	var changedHeight uint64
	for _, message := range f.buffer.TakeFinal(&f.chain) {
		block, _ := getMessageBlock(message)
		if block.Height <= f.getBlock().Height {
			continue
		}
		var events api.AccountEvents
		if message.Account != nil {
			// Whoever the store wakes must not get the balances of an earlier block.
			events, changedHeight = *message.Account, block.Height
			f.updateState(func(state *State) { state.changedHeight = changedHeight })
		}
		if err := f.applyBlocks(block, events.Orders, events.Fills, nil); err != nil {
			return err
		}
	}
	appliedHeight := max(f.getBlock().Height, f.buffer.finalHeight)
	f.updateState(func(state *State) { state.appliedHeight = max(state.appliedHeight, appliedHeight) })
	f.publishFinalBalances()
	return nil
}

// readBalances reads the balances of each block, because a node serves only those of its head. It also follows the key's grant.
func (f *follower) readBalances(ctx context.Context) {
	var grantHeight uint64
	for f.blockAdded.Receive(ctx) {
		f.mutex.Lock()
		height := f.headHeight
		f.mutex.Unlock()
		balances, err := f.nodes.WithMinHeight(height).GetBalances(ctx, f.trader.Address())
		if err != nil {
			continue // The next block repeats the read.
		}
		f.mutex.Lock()
		if len(f.balanceReads) < chainLengthMax {
			f.balanceReads = append(f.balanceReads, balances)
		}
		f.publishFinalBalances()
		f.mutex.Unlock()
		if height >= grantHeight+grantReadBlocks && f.readGrant(ctx) == nil {
			grantHeight = height
		}
	}
}

func (f *follower) publishFinalBalances() {
	if f.snapshot != nil || !f.isSubscribed {
		return
	}
	f.balanceReads = slices.DeleteFunc(f.balanceReads, func(read *api.Balances) bool {
		if f.chain.isFinal(ledger.BlockRef{Height: read.Height, Hash: read.BlockHash}) {
			f.publishBalances(read)
		}
		return read.Height <= f.chain.finalHeight
	})
}

func (a *Account) publishBalances(final *api.Balances) {
	a.updateState(func(state *State) {
		if final.Height < state.balanceHeight {
			return
		}
		balances := addZeroBalances(final.Balances, state.Markets)
		if !slices.Equal(balances, state.Balances) {
			a.options.ObserveBalances(balances)
		}
		state.Balances, state.balanceHeight = balances, final.Height
	})
}

// addZeroBalances adds each token of markets that balances lacks. A node omits a listed token whose balance is zero.
func addZeroBalances(balances []api.Balance, markets []api.Market) []api.Balance {
	balances, isListed := slices.Clone(balances), map[string]bool{}
	for _, balance := range balances {
		isListed[balance.Asset] = true
	}
	for _, market := range markets {
		if !isListed[market.Token] {
			zero := protocol.FormatAmount(0, protocol.CountDecimals(market.LotSize))
			balances, isListed[market.Token] = append(balances, api.Balance{Asset: market.Token, Available: zero, Held: zero, Total: zero}), true
		}
	}
	return balances
}

// followVenue keeps the markets current, and notes when a current node last answered.
func (a *Account) followVenue(ctx context.Context) {
	for ctx.Err() == nil {
		for message, err := range a.nodes.Subscribe(ctx, client.Subscription{Topic: api.TopicStatus}, client.Subscription{Topic: api.TopicRules}) {
			switch {
			case err != nil && ctx.Err() == nil:
				a.logger.Warn("following the markets failed", "error", err)
				wait.Sleep(ctx, retryDelay)
			case err == nil && message.Rules != nil:
				a.updateState(func(state *State) { state.Markets = message.Rules.Markets })
			case err != nil || message.Stale:
				a.updateState(func(state *State) { state.currentTime = time.Time{} })
			case message.Status != nil:
				a.updateState(func(state *State) { state.currentTime = time.Now() })
			}
		}
	}
}
