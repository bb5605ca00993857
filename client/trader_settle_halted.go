package client

import (
	"cmp"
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
// no-op, but they still forward transactions and queries to the ledger. It also serves nodes that do not set api.Refusal.Final.
func (t *Trader) consumeSequenceOnLedger(ctx context.Context, unconfirmed *UnconfirmedError) error {
	nodes, laneIndex, sequence := t.getRetryingClient(), unconfirmed.Lane, unconfirmed.Sequence
	var deadlineHeight uint64
	for {
		account, err := readConfirmed(ctx, nodes, formatLedgerAccountPath(t.keyAddress)+"?fresh=true", func(account *api.LedgerAccount) (string, bool) {
			return fmt.Sprint(account.Height, account.Exists, account.AuthorityVersion, account.Sequences[laneIndex], account.PendingSequences[laneIndex]), true
		})
		if err != nil {
			return err
		}
		if account.Sequences[laneIndex] <= unconfirmed.Sequence {
			sequence = unconfirmed.Sequence
		}
		var status *api.LedgerTransaction
		if account.Sequences[laneIndex] > unconfirmed.Sequence {
			status, err = findIncludedTransaction(ctx, nodes, unconfirmed.TransactionID, t.signUnsaltedNoOp(account, laneIndex, sequence).ComputeID())
			if err != nil || (status != nil && status.Final) {
				return err
			}
		}
		if status == nil && account.Sequences[laneIndex] > sequence {
			// Another transaction has an unknown id and block, so only a final no-op after it shows its finality.
			sequence, deadlineHeight = account.PendingSequences[laneIndex], cmp.Or(deadlineHeight, account.Height+proofBlocksMax)
		}
		if status == nil {
			if sequence != unconfirmed.Sequence && account.Height >= deadlineHeight {
				return fmt.Errorf("another transaction has sequence number %d, but %d blocks have included no no-op after it", unconfirmed.Sequence, proofBlocksMax)
			}
			if err := t.offerNoOps(ctx, account, laneIndex, sequence); err != nil {
				return err
			}
		}
		if err := sleep(ctx, max(t.sender.blockInterval/ledgerPollsPerBlock, t.sender.options.PollInterval)); err != nil {
			return err
		}
	}
}

// findIncludedTransaction returns the status of the first of ids that a block includes, or nil.
func findIncludedTransaction(ctx context.Context, nodes *Client, ids ...ledger.Hash) (*api.LedgerTransaction, error) {
	for _, id := range ids {
		if status, err := readConfirmed(ctx, nodes, formatLedgerTransactionPath(id), describeInclusion); err != nil || status.IncludedHeight != 0 {
			return status, err
		}
	}
	return nil, nil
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
