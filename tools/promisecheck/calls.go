package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// One call in interruptedCallRatio has a timeout of at most three blocks, after which SettleTransaction decides it.
	interruptedCallRatio = 20
	// After settlementTimeout, the next attempt uses the current Trader, because only the current key can settle.
	settlementTimeout = 15 * time.Second
)

// session is one key's use of the Go client.
type session struct {
	*recorder
	nodes   *client.Client
	options client.TraderOptions
	// address is that of the transactions' sender, which a key rotation keeps.
	address ledger.Address
	trader  atomic.Pointer[client.Trader]
}

// call sends one request through trader.
type call func(ctx context.Context, trader *client.Trader) (*api.TransactionLookup, error)

func (r *recorder) openSession(ctx context.Context, clientIndex int, key *ledger.PrivateKey, options client.TraderOptions) (*session, error) {
	s := &session{recorder: r, nodes: r.clients[clientIndex%len(r.clients)], options: options, address: key.Address()}
	return s, s.connectTrader(ctx, key)
}

// connectTrader retries while every gateway is down. It closes the previous Trader, whose calls the new one then settles.
func (s *session) connectTrader(ctx context.Context, key *ledger.PrivateKey) error {
	for {
		trader, err := s.nodes.NewTrader(ctx, key, s.options)
		if err == nil {
			if previous := s.trader.Swap(trader); previous != nil {
				previous.Close()
			}
			return nil
		}
		if !errors.Is(err, client.ErrUnavailable) || !s.waitForPoll(ctx) {
			return fmt.Errorf("connect trader %s: %w", s.address, err)
		}
	}
}

func (s *session) Close() { s.trader.Load().Close() }

func (s *session) executeRequest(ctx context.Context, lane uint8, sent *request) {
	s.recordCall(ctx, sent, interruptRandomly(s.blockInterval, func(ctx context.Context, trader *client.Trader) (*api.TransactionLookup, error) {
		if s.evm == nil {
			return trader.ExecuteRequest(ctx, lane, sent.Operations...)
		}
		switch decoded, _ := protocol.DecodeOperation(sent.Operations[0].Data); decoded := decoded.(type) {
		case protocol.Withdraw:
			return trader.Withdraw(ctx, s.formatFunds(decoded.Asset, decoded.Amount), s.convertRecipient(decoded.To), decoded.Memo)
		case protocol.TransferToken:
			return trader.Transfer(ctx, s.formatFunds(decoded.Asset, decoded.Amount), s.convertRecipient(decoded.To))
		default:
			return trader.ExecuteRequest(ctx, lane, sent.Operations...)
		}
	}))
}

func (r *recorder) formatFunds(asset protocol.AssetID, amount uint64) client.Funds {
	return client.Funds{Amount: r.genesis.FormatAmount(asset, amount), Asset: r.genesis.Assets[asset].Symbol}
}

// convertRecipient takes the address of a trader, which on an EVM chain is a wallet's.
func (r *recorder) convertRecipient(address ledger.Address) ledger.Recipient {
	if r.evm == nil {
		return address
	}
	wallet, _ := ledger.ParseWalletAddress(address.FormatEVM()) // FormatEVM yields a valid checksum.
	return wallet
}

func interruptRandomly(blockInterval time.Duration, send call) call {
	return func(ctx context.Context, trader *client.Trader) (*api.TransactionLookup, error) {
		if rand.IntN(interruptedCallRatio) == 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, rand.N(3*blockInterval))
			defer cancel()
		}
		return send(ctx, trader)
	}
}

// recordCall completes sent, which has the operations that send signs, with the final result, and records it.
func (s *session) recordCall(ctx context.Context, sent *request, send call) {
	sent.StartMs = s.getElapsedMs()
	outcome, err := send(ctx, s.trader.Load())
	if outcome != nil && s.options.Confirmation != client.ConfirmFinal {
		outcome, err = s.waitForFinalOutcome(ctx, sent, outcome)
	}
	for ctx.Err() == nil {
		unconfirmed, isUnconfirmed := errors.AsType[*client.UnconfirmedError](err)
		if outcome != nil || !isUnconfirmed || (sent.WasSettled && !s.waitForPoll(ctx)) {
			break
		}
		sent.WasSettled, sent.UnconfirmedError = true, cmp.Or(sent.UnconfirmedError, err.Error())
		attemptCtx, cancel := context.WithTimeout(ctx, settlementTimeout)
		outcome, err = s.trader.Load().SettleTransaction(attemptCtx, unconfirmed)
		cancel()
	}
	sent.Sender, sent.Outcome, sent.EndMs = s.address, outcome, s.getElapsedMs()
	if outcome != nil {
		s.finalTransactions.LoadOrStore(outcome.Inclusion.Height, outcome.ID)
		for _, operation := range outcome.Operations {
			if operation.Payout != nil {
				s.finalPayouts.LoadOrStore(outcome.Inclusion.Height, operation.Payout.ID)
			}
		}
	} else {
		sent.Error = err.Error()
		_, sent.IsUnconfirmed = errors.AsType[*client.UnconfirmedError](err)
		if refused, isRefused := errors.AsType[*client.RefusedError](err); isRefused {
			sent.RefusalCode = string(refused.Code)
		}
	}
	s.writeEntry(entry{Request: sent})
}

// waitForFinalOutcome needs a session with one call at a time, so that an error of WaitAllFinal belongs to sent.
func (s *session) waitForFinalOutcome(ctx context.Context, sent *request, early *api.TransactionLookup) (*api.TransactionLookup, error) {
	sent.EarlyStatuses = listStatuses(early)
	lateErr := s.trader.Load().WaitAllFinal(ctx)
	if lateErr != nil {
		sent.LateError = lateErr.Error()
	}
	if _, isRejected := errors.AsType[*client.RejectedError](lateErr); !isRejected && errors.As(lateErr, new(*client.UnconfirmedError)) ||
		errors.As(lateErr, new(*client.RefusedError)) || errors.Is(lateErr, client.ErrOverloaded) {
		return nil, lateErr
	}
	if outcome := s.waitForFinalLookup(ctx, s.nodes, early.ID); outcome != nil {
		return outcome, nil
	}
	return nil, &client.UnconfirmedError{TransactionID: early.ID, Cause: ctx.Err()}
}

// waitForFinalLookup returns nil once ctx has ended.
func (r *recorder) waitForFinalLookup(ctx context.Context, nodes *client.Client, id ledger.Hash) *api.TransactionLookup {
	for {
		if outcome, err := nodes.LookupTransaction(ctx, id); err == nil && outcome.Inclusion != nil && outcome.Inclusion.Final {
			return outcome
		}
		if !r.waitForPoll(ctx) {
			return nil
		}
	}
}

func listStatuses(outcome *api.TransactionLookup) (statuses []string) {
	for _, operation := range outcome.Operations {
		statuses = append(statuses, operation.Status)
	}
	return statuses
}
