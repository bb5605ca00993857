package scenario

import (
	"context"
	"slices"

	"github.com/kaldera-market/kaldera/internal/dev/devnet"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// replayCustody submits the recent custody transactions again. Both kinds of signature are deterministic, so signing
// with the keys that the block names reproduces the original signatures.
func (r *runner) replayCustody(ctx context.Context, record *blockRecord) error {
	for _, batch := range r.observer.recentBatches {
		keys := make([]*ledger.PrivateKey, len(batch.signers))
		for index, signer := range batch.signers {
			keys[index] = r.signingKeys[signer]
		}
		signed := ledger.SignTransaction(r.cluster.Network.ChainID, batch.Transaction, keys...)
		isAccepted, err := r.base.ReplayBatch(ctx, signed, batch.Authority)
		if err != nil {
			return err
		}
		if isAccepted {
			r.report.addViolation("F3", r.getHeadHeight(),
				"the ledger accepted custody transaction %s of block %d again", batch.ID, batch.height)
		} else {
			record.refusedReplayCount++
		}
	}
	return nil
}

// submitTheft has the line's nodes sign a transfer from custody that no block sealed. The ledger
// refuses it unless they hold the threshold weight, and the line then counts as skipped.
func (r *runner) submitTheft(ctx context.Context, line *workload.Line) error {
	network := r.cluster.Network
	custody, err := r.cluster.Ledger.GetAccount(ctx, network.Custody)
	if err != nil {
		return err
	}
	var keys []*ledger.PrivateKey
	for _, node := range r.selectNodes(line, line.Nodes...) {
		if _, isSigner := custody.Authority.FindSeat(node.SigningKey.PublicKey(), custody.Substitutes); isSigner {
			keys = append(keys, node.SigningKey)
		}
	}
	results, err := r.cluster.Ledger.SubmitTransactions(ctx, ledger.SignTransaction(network.ChainID, ledger.Transaction{
		Sender: network.Custody, Lane: protocol.LaneTransfer, Sequence: custody.PendingSequences[protocol.LaneTransfer],
		AuthorityVersion: custody.AuthorityVersion,
		Operations:       []ledger.Operation{{Transfer: line.NewTransfer(network.TraderKey(line.Trader).Address())}},
	}, keys...))
	switch {
	case err != nil:
		return err
	case !results[0].IsPending():
		r.submitter.skipLine(line, "the ledger answered "+string(results[0].Code))
	case r.theftID.IsZero():
		r.theftID = results[0].ID
	}
	return nil
}

func (r *runner) countDeadSignerTransfers(executed []executedBatch) (count int) {
	for _, batch := range executed {
		if slices.ContainsFunc(r.cluster.Nodes(), func(node *devnet.Node) bool {
			return !node.IsRunning() && slices.Contains(batch.signers, node.SigningKey.PublicKey())
		}) {
			count += len(batch.Payouts)
		}
	}
	return count
}
