package client

import (
	"context"
	"fmt"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	ledgerPollsPerBlock = 3
	// settlementGapMax bounds the no-ops that a wrong sequence number can cause.
	settlementGapMax = 1<<16 - 1
)

// consumeSequenceOnLedger is consumeSequence for halted nodes. They apply no block, so they never report the outcome of a
// no-op, but they still forward transactions and queries to the ledger.
func (t *Trader) consumeSequenceOnLedger(ctx context.Context, laneIndex uint8, sequence uint64) error {
	nodes := t.getRetryingClient()
	var consumedPeriod refusalPeriod
	for {
		account, err := readConfirmed(ctx, nodes, formatLedgerAccountPath(t.keyAddress)+"?fresh=true", func(account *api.LedgerAccount) (string, bool) {
			return fmt.Sprint(account.Height, account.Exists, account.AuthorityVersion, account.Sequences[laneIndex], account.PendingSequences[laneIndex]), true
		})
		if err != nil {
			return err
		}
		if account.Sequences[laneIndex] <= sequence {
			consumedPeriod = refusalPeriod{}
			if err := t.offerNoOps(ctx, account, laneIndex, sequence); err != nil {
				return err
			}
		} else {
			target := formatLedgerTransactionPath(t.signUnsaltedNoOp(account, laneIndex, sequence).ComputeID())
			noOp, err := readConfirmed(ctx, nodes, target, describeInclusion)
			if err != nil || noOp.Final {
				return err
			}
			// Another transaction has an unknown id, so only the blocks since it was first seen show its finality.
			if noOp.IncludedHeight != 0 {
				consumedPeriod = refusalPeriod{}
			} else if consumedPeriod.recordRefusal(ledger.SubmitSequenceConsumed, account.Height) {
				return nil
			}
		}
		if err := sleep(ctx, max(t.sender.blockInterval/ledgerPollsPerBlock, t.sender.options.PollInterval)); err != nil {
			return err
		}
	}
}

// offerNoOps submits a no-op for each unused sequence number up to lastSequence. It stops at one that the Trader is delivering.
func (t *Trader) offerNoOps(ctx context.Context, account *api.LedgerAccount, laneIndex uint8, lastSequence uint64) error {
	firstSequence := account.PendingSequences[laneIndex]
	switch {
	case !account.Exists:
		return t.newUnknownAccountError()
	case firstSequence > lastSequence:
		return nil
	case lastSequence-firstSequence > settlementGapMax:
		return fmt.Errorf("the sequence number is %d, expected at most %d", lastSequence, firstSequence+settlementGapMax)
	}
	endSequence := min(lastSequence+1, firstSequence+api.SubmitTransactionsMax)
	t.sender.updateTracker(func(tracked *tracker) {
		known := tracked.accounts[t.keyAddress]
		for sequence := firstSequence; known != nil && sequence < endSequence; sequence++ {
			if _, found := known.lanes[laneIndex].findSequence(sequence); found {
				endSequence = sequence
			} else {
				known.lanes[laneIndex].reserveSequence(sequence)
			}
		}
	})
	var request api.SubmitRequest
	for sequence := firstSequence; sequence < endSequence; sequence++ {
		request.Transactions = append(request.Transactions, t.signUnsaltedNoOp(account, laneIndex, sequence).Encode())
	}
	if len(request.Transactions) > 0 {
		// The next read of the account shows whether the ledger has them. If not, another node gets them.
		nodeIndex := t.client.nodes.currentIndex.Load()
		_ = t.client.post(ctx, transactionsPath, request, new(rawBody))
		t.client.nodes.skipNode(nodeIndex, errNotPreferred)
	}
	return nil
}

// signUnsaltedNoOp returns a no-op whose id is the same in every process, so that a repeated settlement finds it.
func (t *Trader) signUnsaltedNoOp(account *api.LedgerAccount, laneIndex uint8, sequence uint64) *ledger.SignedTransaction {
	return ledger.SignTransaction(t.network.ChainID, ledger.Transaction{
		Sender: t.keyAddress, Lane: laneIndex, Sequence: sequence, AuthorityVersion: account.AuthorityVersion,
		Operations: protocol.WrapOperations(protocol.NoOp{}),
	}, t.key)
}
