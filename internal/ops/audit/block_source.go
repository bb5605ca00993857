package audit

import (
	"context"
	"errors"
	"io/fs"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/ledger"
)

// findArchivedEnd returns the height below which the archive claims to have every block.
func (n *networkAudit) findArchivedEnd(ctx context.Context) uint64 {
	latest, err := archive.OpenBlocks(n.Archive).LoadLatest(ctx)
	if err == nil {
		return latest.LastHeight + 1
	}
	if !errors.Is(err, fs.ErrNotExist) {
		n.reportRefusal(err)
	}
	return 0
}

// readBlocks calls handle with the final blocks from firstHeight to lastHeight. It reads whole segments, which costs the ledger
// no processor time, until the archive ends or fails. The ledger's stream supplies the rest.
func (n *networkAudit) readBlocks(ctx context.Context, verifier *replay.Verifier, firstHeight, lastHeight uint64, handle func(*replay.VerifiedBlock) error) error {
	var refusal error
	for refusal == nil && firstHeight <= lastHeight && firstHeight < n.archivedEnd {
		var segment *archive.Segment
		segment, refusal = archive.FindLedgerSegment(ctx, n.Archive, n.Genesis.ChainID, firstHeight, lastHeight, n.ledger.GetHeads)
		for refusal == nil && firstHeight <= min(lastHeight, segment.GetLastHeight()) {
			verified, err := verifier.VerifyBlock(segment.GetBlock(firstHeight))
			if refusal = segment.NewFileError(err); refusal != nil {
				break
			}
			if err := errors.Join(ctx.Err(), handle(verified)); err != nil {
				return err
			}
			firstHeight++
		}
	}
	if ctx.Err() == nil {
		n.reportRefusal(refusal)
	}
	return ledger.FollowBlockRange(ctx, n.ledger, firstHeight, lastHeight, func(_ *ledger.Header, encoded []byte) error {
		verified, err := verifier.VerifyBlock(encoded)
		if err != nil {
			return err
		}
		return handle(verified)
	})
}

// reportRefusal ignores nil.
func (n *networkAudit) reportRefusal(err error) {
	if err != nil && n.OnRefusal != nil {
		n.callbackMutex.Lock()
		defer n.callbackMutex.Unlock()
		n.OnRefusal(err)
	}
}

// reportProgress follows each block of any range.
func (n *networkAudit) reportProgress() {
	if n.OnProgress != nil {
		n.callbackMutex.Lock()
		defer n.callbackMutex.Unlock()
		n.progressHeight = min(n.progressHeight+1, n.finalHeight)
		n.OnProgress(n.progressHeight, n.finalHeight)
	}
}
