package service

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	acceptedLossesPath     = "/replica/accepted-losses"
	acceptedLossesTimeout  = time.Second
	acceptedLossesInterval = 5 * time.Second
	// recoveryBranchStep exceeds the number of forks between two recoveries.
	recoveryBranchStep = 1 << 32
)

// acceptedLoss is an operator's decision to continue without the blocks that a recovered directory lacks. Their headers
// are public, and would otherwise let any reader stop the ledger at any later time.
type acceptedLoss struct {
	// TimestampMsMax bounds the timestamps of the abandoned blocks.
	TimestampMsMax uint64 `json:"timestamp_ms_max"`
	// HeadHeight is the height of the recovered head.
	HeadHeight uint64 `json:"head_height"`
	// HeadHash is its hash, or zero if an earlier release wrote or copied the record.
	HeadHash ledger.Hash `json:"head_hash,omitzero"`
	// ProvenHeight is that of the last header in datadir.LostHeadsFileName, or 0.
	ProvenHeight uint64 `json:"proven_height,omitempty"`
	// IsUnconditional is clear if a node may still object, during a headCheck whose head precedes the recovery.
	// Replicas can be recovered at different heights, so HeadHeight does not identify that check.
	IsUnconditional bool `json:"is_unconditional"`
	// WasInFuture is set in a second record of the same loss, by a replica that ran before TimestampMsMax.
	WasInFuture bool `json:"was_in_future,omitempty"`
	// KeptBranchMin is the least branch number of a block that follows the recovery and is nevertheless dated within
	// TimestampMsMax, because the recovery's clock was ahead. So the signed header itself shows that it was not abandoned.
	KeptBranchMin uint64 `json:"kept_branch_min,omitempty"`
}

// matchesHead reports whether the loss was accepted for head.
func (l acceptedLoss) matchesHead(head ledger.BlockRef) bool {
	return l.HeadHeight == head.Height && (l.HeadHash.IsZero() || l.HeadHash == head.Hash)
}

// computeBranchMin returns the least branch number with which none of losses covers a block with timestampMs.
func computeBranchMin(losses []acceptedLoss, timestampMs uint64) (branchMin uint64) {
	for _, loss := range losses {
		if timestampMs <= loss.TimestampMsMax {
			branchMin = max(branchMin, loss.KeptBranchMin)
		}
	}
	return branchMin
}

// selectKeptBranchMin returns a KeptBranchMin above knownBranch and those of the directory's earlier recoveries.
func (d *replicaDirectory) selectKeptBranchMin(knownBranch uint64) uint64 {
	losses, _ := d.loadAcceptedLosses() // addAcceptedLosses reports an unreadable file.
	return (max(knownBranch, computeBranchMin(losses, 0))/recoveryBranchStep + 1) * recoveryBranchStep
}

func (d *replicaDirectory) loadAcceptedLosses() (losses []acceptedLoss, _ error) {
	encoded, err := os.ReadFile(d.JoinPath(datadir.AcceptedLossesFileName))
	if err == nil {
		err = json.Unmarshal(encoded, &losses)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("load %s: %w", datadir.AcceptedLossesFileName, err)
	}
	return losses, nil
}

func (d *replicaDirectory) addAcceptedLosses(added ...acceptedLoss) error {
	d.lossesMutex.Lock()
	defer d.lossesMutex.Unlock()
	losses, err := d.loadAcceptedLosses()
	added = slices.DeleteFunc(added, func(loss acceptedLoss) bool { return slices.Contains(losses, loss) })
	if err != nil || len(added) == 0 {
		return err
	}
	return d.saveAcceptedLosses(append(losses, added...))
}

func (d *replicaDirectory) saveAcceptedLosses(losses []acceptedLoss) error {
	d.cachedLosses.Store(&losses)
	encoded, _ := json.Marshal(losses) // No field can fail to encode.
	return d.SaveFile(datadir.AcceptedLossesFileName, encoded)
}

// makeLossesConditional lets nodes object again to each loss that no block up to headHeight follows. It precedes the confirmation
// of a directory that may be a backup: without such a block, only the recovery's clock separates abandoned blocks from later ones.
func (d *replicaDirectory) makeLossesConditional(headHeight uint64) error {
	d.lossesMutex.Lock()
	defer d.lossesMutex.Unlock()
	stored, _ := d.loadAcceptedLosses() // An unreadable file accepts no loss.
	losses := slices.Clone(stored)
	for index, loss := range losses {
		losses[index].IsUnconditional = loss.IsUnconditional && loss.HeadHeight < headHeight
	}
	if slices.Equal(losses, stored) {
		return nil
	}
	return d.saveAcceptedLosses(losses)
}

// removeLossesOfOtherHeads removes each loss that was accepted for another block than head, and that head does not follow.
// A replica also copies the loss that it objects to, and resuming from its chain reverses that decision.
// Unless includesLog is set, the Raft log may extend head, so a loss at a greater height stays.
func (d *replicaDirectory) removeLossesOfOtherHeads(head *ledgersim.Block, includesLog bool) error {
	d.lossesMutex.Lock()
	defer d.lossesMutex.Unlock()
	stored, _ := d.loadAcceptedLosses() // An unreadable file accepts no loss.
	losses := slices.DeleteFunc(slices.Clone(stored), func(loss acceptedLoss) bool {
		isOtherHead := !loss.matchesHead(head.Ref()) && (includesLog || head.Height >= loss.HeadHeight)
		return isOtherHead && head.TimestampMs <= loss.TimestampMsMax && head.Branch < loss.KeptBranchMin
	})
	if len(losses) == len(stored) {
		return nil
	}
	return d.saveAcceptedLosses(losses)
}

// markFutureLosses records which losses have a bound after now. Blocks of the kept branch can have timestamps within such a bound.
func (r *replica) markFutureLosses(now time.Time) {
	losses, err := r.directory.loadAcceptedLosses()
	for _, loss := range losses {
		if loss.WasInFuture = loss.TimestampMsMax > uint64(now.UnixMilli()); loss.WasInFuture {
			err = errors.Join(err, r.directory.addAcceptedLosses(loss))
		}
	}
	if err != nil {
		r.config.Logger.Warn("cannot update the accepted losses", "error", err)
	}
}

func (r *replica) listAcceptedLosses(*http.Request) ([]acceptedLoss, error) {
	return r.directory.loadAcceptedLosses()
}

// copyAcceptedLosses adds the decisions that the replica at index knows.
func (r *replica) copyAcceptedLosses(ctx context.Context, index int) error {
	var losses []acceptedLoss
	// A replica that is down, or of an earlier release, supplies none.
	_ = r.peers.Fetch(ctx, index, acceptedLossesPath, func(body io.Reader) error { return json.NewDecoder(body).Decode(&losses) })
	return r.directory.addAcceptedLosses(losses...)
}

// isLossAccepted reports whether an operator of any replica has abandoned the branch that ends with head.
// An objection counts if objectionTime is within the headCheck, however long the other replicas take to answer.
func (r *replica) isLossAccepted(head ledger.Header, objectionTime time.Time) (bool, error) {
	check := r.headCheck.Load()
	coversHead := func(losses []acceptedLoss) bool {
		return slices.ContainsFunc(losses, func(loss acceptedLoss) bool {
			marked := loss
			marked.WasInFuture = true
			loss.WasInFuture = slices.Contains(losses, marked)
			isChecking := check != nil && check.headTimestampMs <= loss.TimestampMsMax && r.isWithinHeadCheck(check, objectionTime)
			return head.TimestampMs <= loss.TimestampMsMax && (loss.IsUnconditional || !isChecking) && !r.mayFollowLoss(head, loss)
		})
	}
	if losses, err := r.directory.loadAcceptedLosses(); err != nil || coversHead(losses) {
		return err == nil, err
	}
	queryErr := r.copyAllAcceptedLosses()
	losses, err := r.directory.loadAcceptedLosses()
	return coversHead(losses), errors.Join(queryErr, err)
}

// followAcceptedLosses copies the others' decisions until the group stops, so that a decision outlasts the replica that recorded it.
func (r *replica) followAcceptedLosses() {
	for delay := time.Duration(0); wait.Sleep(r.group.Lifetime(), delay); delay = acceptedLossesInterval {
		if err := r.copyAllAcceptedLosses(); err != nil {
			r.config.Logger.Warn("cannot store the other replicas' accepted losses", "error", err)
		}
		r.markFutureLosses(r.group.GetAgreedTime())
	}
}

// copyAllAcceptedLosses takes no request's context, which would let a client cancel its queries.
func (r *replica) copyAllAcceptedLosses() error {
	ctx, cancel := context.WithTimeout(r.group.Lifetime(), acceptedLossesTimeout)
	defer cancel()
	var queries errgroup.Group
	for _, index := range r.peers.ListOtherIndexes() {
		queries.Go(func() error { return r.copyAcceptedLosses(ctx, index) })
	}
	return queries.Wait()
}

// mayFollowLoss reports whether head may have been signed after the recovery, although it is within loss.TimestampMsMax.
// That bound is useless if it is or was in the future, and the first block after the recovery replaces it.
func (r *replica) mayFollowLoss(head ledger.Header, loss acceptedLoss) bool {
	tip := r.feed.GetTip()
	// After a later block, the code below decides. A recovery from the same backup can have the same KeptBranchMin.
	if loss.KeptBranchMin > 0 && head.Branch >= loss.KeptBranchMin && tip.GetHead().TimestampMs <= loss.TimestampMsMax {
		return true
	}
	isBoundPast := !loss.WasInFuture && loss.TimestampMsMax <= uint64(r.limitTime(r.group.GetAgreedTime()).UnixMilli())
	if isBoundPast || head.Height <= loss.ProvenHeight || tip.GetHead().Height <= loss.HeadHeight {
		return false
	}
	first, err := r.feed.LoadHeader(tip, loss.HeadHeight+1)
	return err != nil || head.TimestampMs >= first.TimestampMs
}
