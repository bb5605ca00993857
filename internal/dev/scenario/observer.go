package scenario

import (
	"context"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/protocol"
)

const recentBatchCountMax = 256

// observer replays the chain in the runner, which must know the signer set and the unpaid payouts
// even while every node is down.
type observer struct {
	ledger *ledgerhttp.Client
	chain  *replay.Chain
	// busyHeight is the last height after which custody still owed a transaction.
	busyHeight uint64
	// recentBatches holds the latest executed batches, oldest first.
	recentBatches []executedBatch
	// admissionRejections has one entry for each block, starting with block 1.
	admissionRejections [][]protocol.Reason
}

// executedBatch is a batch together with the keys whose signatures the ledger accepted for it.
type executedBatch struct {
	*payout.Batch
	height  uint64
	signers []ledger.PublicKey
}

func newObserver(genesis *protocol.Genesis, ledgerClient *ledgerhttp.Client) (*observer, error) {
	chain, err := replay.New(genesis)
	return &observer{ledger: ledgerClient, chain: chain}, err
}

// applyBlock replays the ledger's block at height and returns the batches that it executed.
func (o *observer) applyBlock(ctx context.Context, height uint64) ([]executedBatch, error) {
	encoded, err := o.ledger.GetBlock(ctx, height)
	if err != nil {
		return nil, err
	}
	events, err := o.chain.Apply(encoded)
	if err != nil {
		return nil, fmt.Errorf("replay block %d: %w", height, err)
	}
	// Each block seals a batch if any payout is queued, so no outstanding batch means no debt.
	state := o.chain.State()
	isClosing := o.getClosing().Stage == registry.StageRefunding || o.getClosing().Stage == registry.StagePaying
	if (isClosing || len(state.Payouts().Outstanding()) > 0 || state.Signers().AwaitsConfirmation()) && events.Theft == nil {
		o.busyHeight = height
	}
	o.admissionRejections = append(o.admissionRejections[:height-1], listAdmissionRejections(events))
	executed := o.listExecutedBatches(events)
	kept := slices.DeleteFunc(o.recentBatches, func(batch executedBatch) bool { return batch.height >= height })
	o.recentBatches = slices.Concat(kept[max(0, len(kept)-recentBatchCountMax):], executed)
	return executed, nil
}

func (o *observer) listExecutedBatches(events *event.Block) (executed []executedBatch) {
	for _, batch := range events.Executed {
		index := slices.IndexFunc(events.Source.Transactions, func(included ledger.IncludedTransaction) bool {
			return included.Sender == batch.Transaction.Sender && included.Sequence == batch.Transaction.Sequence
		})
		entry := executedBatch{Batch: batch, height: events.Height}
		for keyIndex, key := range batch.Authority.Keys {
			if events.Source.Transactions[index].Signers.Has(keyIndex) {
				entry.signers = append(entry.signers, key.Key)
			}
		}
		executed = append(executed, entry)
	}
	return executed
}

func (o *observer) getClosing() registry.Closing { return o.chain.State().Signers().Closing() }

// isIdleAndFinal reports whether custody will send nothing more and its last transaction is final.
func (o *observer) isIdleAndFinal() bool { return o.chain.Final().Height > o.busyHeight }

// hasCandidate reports whether an approved operator or a new signing key waits for an election.
func (o *observer) hasCandidate() bool {
	signers := o.chain.State().Signers()
	return slices.ContainsFunc(signers.Operators(), func(operator *registry.Operator) bool {
		_, isElected := signers.Sealing().Authority.FindKey(operator.SigningKey)
		return !isElected && operator.IsApproved && !operator.IsLeaving()
	})
}

// listAuthorities returns the authorities that must sign the outstanding and the next batches.
func (o *observer) listAuthorities() []*ledger.Authority {
	signers := o.chain.State().Signers()
	return []*ledger.Authority{&signers.Active().Authority, &signers.Sealing().Authority}
}

// hasRecentBatch reports whether a block that is not final has sealed a batch that is still outstanding.
func (o *observer) hasRecentBatch() bool {
	return slices.ContainsFunc(o.chain.State().Payouts().Outstanding(), func(batch *payout.Batch) bool {
		return batch.Transaction.Anchor.Height > o.chain.Final().Height
	})
}
