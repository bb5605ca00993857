package service

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/ledger"
)

var (
	errChainEnded  = errors.New("the chain has ended")
	errOtherParent = errors.New("its block is not the parent")
	// errNoIntactCopy is wrapped by the error for a block that a source should have, and that none supplies.
	errNoIntactCopy = errors.New("no source has an intact copy")
)

// blockSource is one copy of the chain. It is read in ascending order of height.
type blockSource interface {
	// loadBlock returns errChainEnded only if the source is known to have no block from height on.
	loadBlock(ctx context.Context, height uint64) ([]byte, error)
	// isFinal reports whether the source shows that its block at height was final.
	isFinal(height uint64) bool
	// describeError names the file or directory of the last loaded block in err.
	describeError(err error) error
	String() string
}

// archiveSource reads the segments of an archive.
type archiveSource struct {
	archive.Store
	chainID ledger.ChainID
	// span ends below nextHeight.
	span       archive.Span
	nextHeight uint64
	hasEnded   bool
}

func (a *archiveSource) loadBlock(ctx context.Context, height uint64) ([]byte, error) {
	for !a.hasEnded && a.nextHeight <= height {
		span, found := archive.LoadSpan(ctx, a.Store, a.chainID, a.nextHeight, nil)
		if errors.Is(span.Err, fs.ErrNotExist) && a.span.Segment != nil { // The previous segment may be the false one.
			span.Err = fmt.Errorf("%w; it should follow %s", span.Err, archive.OpenBlocks(a.Store).GetFileName(a.span.FirstHeight))
		}
		a.span, a.nextHeight, a.hasEnded = span, span.LastHeight+1, !found
	}
	switch {
	case a.hasEnded:
		return nil, errChainEnded
	case a.span.Err != nil:
		return nil, a.span.Err
	}
	return slices.Clone(a.span.Segment.GetBlock(height)), nil
}

func (*archiveSource) isFinal(uint64) bool { return true }

func (a *archiveSource) describeError(err error) error { return a.span.Segment.NewFileError(err) }

func (a *archiveSource) String() string { return "archive " + a.Store.String() }

// recordedEnd is the evidence of how far a directory's chain has reached.
type recordedEnd struct {
	// height and isCurrent are the results of store.LoadRecordedHeight.
	height    uint64
	isCurrent bool
	// err, unless nil, is damage that may hide any later block.
	err error
}

// loadRecordedEnd examines the chain in directory. It inspects the log only if the last writer has recorded no height.
func loadRecordedEnd(directory string) (end recordedEnd) {
	if end.height, end.isCurrent, end.err = store.LoadRecordedHeight(vfs.Default, directory); end.err != nil || end.isCurrent {
		return end
	}
	if isComplete, err := store.IsLogComplete(vfs.Default, directory); !isComplete {
		end.err = errors.Join(errors.New("its writer was killed or its log is damaged after its last readable block, and it has no current "+
			store.HeightFileName+" file that could tell which"), err)
	}
	return end
}

// chainSource reads the chain of a mirror or a backup.
type chainSource struct {
	*store.Chain
	name     string
	isBackup bool
	end      recordedEnd
}

func (c *chainSource) loadBlock(_ context.Context, height uint64) ([]byte, error) {
	encoded, err := c.LoadBlock(height)
	if errors.Is(err, store.ErrNotFound) {
		headHeight, headErr := c.LoadHeadHeight()
		switch {
		case errors.Is(headErr, store.ErrNotFound): // Every initialized directory has stored a block.
			err = errors.New("its chain has lost every block")
		case headHeight < height && height <= c.end.height:
			err = fmt.Errorf("its log is damaged after block %d, and it has stored block %d", headHeight, c.end.height)
		case headHeight < height && c.end.err != nil:
			err = c.end.err
		case headErr != nil || headHeight < height: // The lookup itself has succeeded.
			return nil, errChainEnded
		}
	}
	if err != nil {
		return nil, c.describeError(err)
	}
	return encoded, nil
}

func (c *chainSource) isFinal(height uint64) bool {
	_, err := c.LoadHeader(height + ledger.FinalityDepth)
	return !errors.Is(err, store.ErrNotFound)
}

func (c *chainSource) describeError(err error) error { return fmt.Errorf("%s: %w", c.name, err) }

func (c *chainSource) String() string { return c.name }

// blockMerger reads one chain from several sources. It takes each block from whichever has it intact, prefers a final block to
// one that is not, and ends only where every source is known to end.
type blockMerger struct {
	chainID ledger.ChainID
	// sources loses each one that has ended or left the chain.
	sources []*mergedSource
	// head is the last block that readBlock has returned, or nil.
	head *ledgersim.Block
	// otherParentErr names the origin of head, for a block that does not continue it.
	otherParentErr error
	// archivedEnd is the height below which each block was intact in an archive.
	archivedEnd uint64
	// prefersLaterEpoch lets every source hold blocks that a later epoch has abandoned, and not only a backup.
	prefersLaterEpoch bool
	// reportDamage receives the first error of each run of blocks that another source has supplied.
	reportDamage func(error)
}

type mergedSource struct {
	blockSource
	// producer is the source's own, so that no source can teach another a handover.
	producer *ledger.ProducerKeys
	// Either block or err is the result for the current height.
	block *ledgersim.Block
	err   error
	// isDamageReported covers the current run of errors.
	isDamageReported bool
}

func newBlockMerger(chainID ledger.ChainID, firstKey ledger.PublicKey, sources []blockSource, reportDamage func(error)) *blockMerger {
	merger := &blockMerger{chainID: chainID, reportDamage: reportDamage}
	for _, source := range sources {
		merger.sources = append(merger.sources, &mergedSource{blockSource: source, producer: ledger.NewProducerKeys(firstKey)})
	}
	return merger
}

// readBlock returns the next block, which has a valid signature, or errChainEnded.
func (m *blockMerger) readBlock(ctx context.Context) (*ledgersim.Block, error) {
	var height uint64
	if m.head != nil {
		height = m.head.Height + 1
	}
	var selected *mergedSource
	var failures error
	for _, source := range m.sources {
		source.block, source.err = m.loadVerifiedBlock(ctx, source, height, selected)
		if source.err != nil && !errors.Is(source.err, errChainEnded) {
			failures = errors.Join(failures, source.err)
		}
		if source.err == nil && m.isChild(source.block) && (selected == nil || isPreferred(source, selected)) {
			selected = source
		}
	}
	if err := cmp.Or(ctx.Err(), m.checkFinalBlocks(selected)); err != nil {
		return nil, err
	}
	if selected == nil && failures != nil {
		return nil, fmt.Errorf("%w of block %d: %w", errNoIntactCopy, height, failures)
	}
	if selected == nil {
		return nil, errChainEnded
	}
	m.otherParentErr = selected.describeError(errOtherParent)
	m.advance(selected.block)
	return m.head, nil
}

// loadVerifiedBlock does not verify the bytes of known, which may be nil, a second time.
func (m *blockMerger) loadVerifiedBlock(ctx context.Context, source *mergedSource, height uint64, known *mergedSource) (*ledgersim.Block, error) {
	encoded, err := source.loadBlock(ctx, height)
	if err != nil {
		return nil, err
	}
	if known != nil && bytes.Equal(encoded, known.block.Encoded) {
		return known.block, nil
	}
	block, _, err := ledgersim.VerifyBlock(m.chainID, source.producer, encoded)
	if err == nil && block.Height != height {
		err = fmt.Errorf("it has height %d", block.Height)
	}
	if err != nil {
		return nil, source.describeError(fmt.Errorf("block %d: %w", height, err))
	}
	return block, nil
}

func (m *blockMerger) isChild(block *ledgersim.Block) bool {
	return m.head == nil || block.Parent == m.head.Hash
}

// isPreferred compares two blocks of one height. A fork or a resume raises the branch, so the higher one has replaced the other.
func isPreferred(source, other *mergedSource) bool {
	if source.block.Hash == other.block.Hash {
		return false
	}
	if isFinal := source.isFinal(source.block.Height); isFinal != other.isFinal(other.block.Height) {
		return isFinal
	}
	return source.block.Branch > other.block.Branch
}

// checkFinalBlocks returns an error if a source has a final block that selected, which may be nil, would give up. Without
// m.prefersLaterEpoch, only a backup, which may have any age, may hold blocks that a later epoch has abandoned.
func (m *blockMerger) checkFinalBlocks(selected *mergedSource) error {
	for _, source := range m.sources {
		if source.err != nil || (selected != nil && source.block.Hash == selected.block.Hash) {
			continue
		}
		// A block that does not continue the chain also contradicts its predecessor, which this source could not supply.
		block, kept, height := source.block, m.head, source.block.Height-1
		if m.isChild(block) {
			kept, height = selected.block, block.Height
		}
		chain, isChain := source.blockSource.(*chainSource)
		mayBeAbandoned := m.prefersLaterEpoch || (isChain && chain.isBackup)
		if !source.isFinal(height) || (mayBeAbandoned && block.GetEpoch() < kept.GetEpoch()) {
			continue
		}
		if !m.isChild(block) {
			return fmt.Errorf("a source is false or of an abandoned branch: %w: %w", source.describeError(fmt.Errorf("block %d", block.Height)), m.otherParentErr)
		}
		return fmt.Errorf("the sources have different final blocks %d, of epoch %d in %s; omit the source of an abandoned branch, "+
			"or keep the later epoch with --abandon-lost-blocks: %w",
			height, kept.GetEpoch(), selected, source.describeError(fmt.Errorf("its block has epoch %d", block.GetEpoch())))
	}
	return nil
}

// advance makes block the head, and drops the sources that have ended or left the chain. One with another block that is not final stays,
// because its log may have lost the fork that replaced it, and later blocks.
func (m *blockMerger) advance(block *ledgersim.Block) {
	m.head = block
	m.sources = slices.DeleteFunc(m.sources, func(source *mergedSource) bool {
		return errors.Is(source.err, errChainEnded) || (source.err == nil && source.block.Hash != block.Hash && source.isFinal(block.Height))
	})
	for _, source := range m.sources {
		if _, isArchive := source.blockSource.(*archiveSource); isArchive && source.err == nil && m.archivedEnd == block.Height {
			m.archivedEnd++
		}
		isDamaged := source.err != nil && !errors.Is(source.err, store.ErrPruned)
		if isDamaged && !source.isDamageReported {
			m.reportDamage(source.err)
		}
		source.isDamageReported = isDamaged
	}
}
