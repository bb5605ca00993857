package main

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	concurrentRefusalTrialCount = 6
	// refusedDepositAmount exceeds the wallet of a trial's key until the top-up. It is in base units.
	refusedDepositAmount = 1000
)

// runRefusalTrials removes the cause of each refusal as soon as the client reports it. A copy of the refused
// transaction that is still in transit then executes, which checkRequests reports.
func (r *recorder) runRefusalTrials(ctx context.Context) error {
	sender, err := client.NewSender(ctx, r.ledger, client.SenderOptions{})
	if err != nil {
		return fmt.Errorf("connect the sender of top-ups: %w", err)
	}
	defer sender.Close()
	workers, ctx := errgroup.WithContext(ctx)
	for workerIndex := range concurrentRefusalTrialCount {
		workers.Go(func() error {
			for index := workerIndex; !r.isDraining.Load() && wait.Sleep(ctx, time.Second); index += concurrentRefusalTrialCount {
				if err := r.runRefusalTrial(ctx, sender, index); err != nil {
					return fmt.Errorf("refusal trial %d: %w", index, err)
				}
			}
			return nil
		})
	}
	return workers.Wait()
}

// runRefusalTrial uses a new key, so that no later request takes the refused sequence number. With an even index
// the wallet is too small, and with an odd one the key has no ledger account.
func (r *recorder) runRefusalTrial(ctx context.Context, sender *client.Sender, index int) error {
	key := r.deriveKey("refusal", index)
	coin := r.genesis.Assets[r.genesis.Markets[0].Coin].Symbol
	fundWallet := func(amount uint64) error {
		transfer := ledger.Transfer{To: key.Address(), Coin: coin, Amount: amount}
		submissions, err := sender.Send(ctx, client.NewTransferRequest(r.fundingKey, transfer))
		if err == nil {
			_, err = submissions[0].WaitFinal(ctx)
		}
		return err
	}
	if index%2 == 0 {
		if err := fundWallet(1); err != nil {
			return err
		}
	}
	trader, err := r.openSession(ctx, index, key, client.TraderOptions{AllowStalledDeposits: true})
	if err != nil {
		return err
	}
	defer trader.Close()
	deposit := &ledger.Transfer{To: r.genesis.Custody.Address, Coin: coin, Amount: refusedDepositAmount}
	trader.executeRequest(ctx, protocol.LaneTransfer, &request{Operations: []ledger.Operation{{Transfer: deposit}}, HasTopUp: true})
	return fundWallet(refusedDepositAmount)
}

func (r *recorder) deriveKey(role string, index int) *ledger.PrivateKey {
	return ledger.NewPrivateKey(ledger.Seed(ledger.ComputeDigest("kaldera/test-key", "",
		codec.AppendUint(nil, r.seed), []byte(role), codec.AppendCount(nil, index))))
}
