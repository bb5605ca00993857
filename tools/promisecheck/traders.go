package main

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// The first makerCount traders also have a bot with a trade-only key, and rotate their own keys.
	makerCount       = 4
	makerCallsMax    = 8
	makerFirstID     = 1 << 32
	grantDurationMax = 40 * time.Second
	// Trader i waits for up to i times thinkTimeStep between two requests of a lane, so the traffic is uneven.
	thinkTimeStep = 60 * time.Millisecond
	// Any concurrentWithdrawalCount-1 of the concurrent withdrawals fit into the balance, but not all.
	concurrentWithdrawalCount = 3
)

func (r *recorder) newGenerator(traderIndex int, stream uint64) *generator {
	return &generator{
		genesis: r.genesis, keys: r.keys, getHeight: r.ledgerHeight.Load, hasConditions: r.hasConditions,
		random: rand.New(rand.NewPCG(r.seed, uint64(traderIndex)<<8|stream)),
	}
}

// runTrader sends deposits and data operations concurrently, each after the previous one is final.
func (r *recorder) runTrader(ctx context.Context, index int) error {
	options := client.TraderOptions{AllowStalledDeposits: index%2 == 0} // Exercises both a deposit during a stall and its refusal.
	if index >= makerCount && index%5 == 0 {
		options.Confirmation = client.ConfirmIncluded
	}
	s, err := r.openSession(ctx, index, r.keys[index], options)
	if err != nil {
		return err
	}
	defer s.Close()
	waitForRequest := func() bool {
		return wait.Sleep(ctx, r.getPollInterval()+rand.N(thinkTimeStep*time.Duration(min(index, 100)+1))) && !r.isDraining.Load()
	}
	deposits, operations := r.newGenerator(index, 0), r.newGenerator(index, 1)
	if options.Confirmation == client.ConfirmIncluded {
		for count := 0; waitForRequest(); count++ {
			if count%4 == 0 {
				s.executeRequest(ctx, protocol.LaneTransfer, deposits.generateDeposit())
			}
			s.executeRequest(ctx, protocol.LaneData, operations.generateOperations())
		}
		return nil
	}
	var lanes errgroup.Group
	lanes.Go(func() error {
		for waitForRequest() {
			s.executeRequest(ctx, protocol.LaneTransfer, deposits.generateDeposit())
		}
		return nil
	})
	if index < makerCount {
		botKey := r.deriveKey("bot", index)
		lanes.Go(func() error { return s.runBot(ctx, index, botKey) })
		lanes.Go(func() error { return s.manageKeys(ctx, r.newGenerator(index, 2), botKey.Address()) })
	}
	for isBurstPending := !r.genesis.ChainID.IsEVM(); waitForRequest(); {
		if isBurstPending && r.ledgerHeight.Load() >= r.burstHeight {
			isBurstPending = false
			s.executeRequest(ctx, protocol.LaneData, operations.generateBurst())
		}
		if s.executeRequest(ctx, protocol.LaneData, operations.generateOperations()); operations.random.IntN(20) == 0 {
			s.withdrawConcurrently(ctx, operations)
		}
	}
	return lanes.Wait()
}

func (s *session) withdrawConcurrently(ctx context.Context, source *generator) {
	coin := selectOne(source.random, s.genesis.Markets...).Coin
	balances, err := s.trader.Load().Client().GetBalances(ctx, s.address)
	if err != nil {
		return
	}
	amount := uint64(parseUnits(balances.Balances[coin].Available)) * 2 / (2*concurrentWithdrawalCount - 1)
	withdrawal := protocol.Withdraw{Asset: coin, Amount: amount, To: selectOne(source.random, s.keys...).Address()}
	var calls sync.WaitGroup
	for range concurrentWithdrawalCount {
		calls.Go(func() { s.withdraw(ctx, &request{}, withdrawal) })
	}
	calls.Wait()
}

func (s *session) withdraw(ctx context.Context, sent *request, withdrawal protocol.Withdraw) {
	sent.Operations = protocol.WrapOperations(withdrawal)
	s.recordCall(ctx, sent, interruptRandomly(s.blockInterval, func(ctx context.Context, trader *client.Trader) (*api.TransactionLookup, error) {
		return trader.Withdraw(ctx, s.formatFunds(withdrawal.Asset, withdrawal.Amount), s.convertRecipient(withdrawal.To), "")
	}))
}

// runBot sends ladders, orders and dead-man switches for the account of s without waiting for their outcomes, also while key has no grant.
func (s *session) runBot(ctx context.Context, index int, key *ledger.PrivateKey) error {
	bot, err := s.openSession(ctx, index, key, client.TraderOptions{Account: s.address})
	if err != nil {
		return err
	}
	defer bot.Close()
	source := s.newGenerator(index, 3)
	source.lastOrderID = makerFirstID
	var calls errgroup.Group
	calls.SetLimit(makerCallsMax)
	for wait.Sleep(ctx, rand.N(s.blockInterval)) && !s.isDraining.Load() {
		var operation protocol.Operation = source.generateLadder()
		if percentile := source.random.IntN(100); percentile < 5 {
			operation = protocol.ScheduleCancelAll{Deadline: source.generateDeadline(10 * s.blockInterval)}
		} else if percentile < 15 {
			operation = source.generateOrder()
		}
		calls.Go(func() error {
			sent := &request{Operations: protocol.WrapOperations(protocol.Delegated{Account: s.address, Operation: operation})}
			bot.recordCall(ctx, sent, interruptRandomly(s.blockInterval, func(ctx context.Context, trader *client.Trader) (*api.TransactionLookup, error) {
				return trader.Execute(ctx, operation)
			}))
			return nil
		})
	}
	return calls.Wait()
}

// manageKeys grants botKey repeatedly. A grant ends by its deadline, by a revocation or by a rotation of the account's key.
func (s *session) manageKeys(ctx context.Context, source *generator, botKey ledger.Address) error {
	executeOperation := func(operation protocol.Operation) {
		s.executeRequest(ctx, protocol.LaneData, &request{Operations: protocol.WrapOperations(operation)})
	}
	for !s.isDraining.Load() && ctx.Err() == nil {
		if !s.genesis.ChainID.IsEVM() {
			s.withdraw(ctx, &request{}, protocol.Withdraw{Amount: 1, To: botKey}) // It creates the key's ledger account.
		}
		executeOperation(protocol.GrantTradeKey{Key: botKey, Deadline: source.generateDeadline(grantDurationMax)})
		wait.Sleep(ctx, rand.N(grantDurationMax/2))
		if action := source.random.IntN(3); action == 0 {
			executeOperation(protocol.RevokeTradeKey{Key: botKey})
		} else if action == 1 && !s.genesis.ChainID.IsEVM() && !s.isDraining.Load() {
			if err := s.rotateKey(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// rotateKey replaces the key while the other lanes still use it, and then tries to withdraw with the replaced key.
func (s *session) rotateKey(ctx context.Context) error {
	successor := keyfile.GenerateSuccessor(s.address)
	authority := &ledger.Authority{Threshold: 1, Keys: []ledger.WeightedKey{{Key: successor.PublicKey(), Weight: 1}}}
	cancels := protocol.WrapOperations(protocol.ScheduleCancelAll{}, protocol.CancelAll{Market: protocol.AllMarkets})
	sent := &request{Operations: append(cancels, ledger.Operation{Authority: authority})}
	s.recordCall(ctx, sent, func(ctx context.Context, trader *client.Trader) (*api.TransactionLookup, error) {
		return trader.RotateKey(ctx, successor)
	})
	if sent.Outcome == nil {
		return nil
	}
	var attempt sync.WaitGroup
	defer attempt.Wait()
	replaced, withdrawal := s.trader.Load(), protocol.WrapOperations(protocol.Withdraw{Amount: 1, To: s.address})
	attempt.Go(func() {
		s.recordCall(ctx, &request{Operations: withdrawal, HasReplacedKey: true}, func(ctx context.Context, _ *client.Trader) (*api.TransactionLookup, error) {
			return replaced.ExecuteRequest(ctx, protocol.LaneData, withdrawal...)
		})
	})
	wait.Sleep(ctx, 4*s.blockInterval)
	return s.connectTrader(ctx, successor)
}
