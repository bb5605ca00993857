package pruning

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/feed"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	// DefaultRetention is the value that a zero Config.Retention stands for.
	DefaultRetention = 30 * 24 * time.Hour
	// A retention has roundsPerRetention rounds and generationsPerRetention generations of the index. Each exceeds it by one of them.
	roundsPerRetention      = 16
	generationsPerRetention = 4
	shortestRoundInterval   = 100 * time.Millisecond
	longestRoundInterval    = 10 * time.Minute
	// stepBytesMax and stepBlocksMax bound the blocks between two deletions.
	stepBytesMax              = 1 << 30
	stepBlocksMax             = archive.PageHeights
	failureLogInterval        = 10 * time.Second
	constantFileCheckInterval = 24 * time.Hour
)

// Config holds the settings that a replica and a mirror share.
type Config struct {
	// Archives supply the pruned blocks. Without one, nothing is pruned.
	Archives []archive.Store
	// Retention is the ledger time for which bodies and their index stay on the disk; default DefaultRetention.
	Retention time.Duration
}

// ApplyDefaults fills the zero fields of c and validates it.
func (c *Config) ApplyDefaults() error {
	if c.Retention != 0 && len(c.Archives) == 0 {
		return errors.New("--retention needs --archive, because only archived blocks are pruned")
	}
	if c.Retention < 0 {
		return fmt.Errorf("retention is %s, expected a positive duration", c.Retention)
	}
	if len(c.Archives) > 0 {
		c.Retention = cmp.Or(c.Retention, DefaultRetention)
	}
	return nil
}

// ComputeGenerationMs returns store.Index.GenerationMs.
func (c *Config) ComputeGenerationMs() uint64 {
	return uint64(c.Retention.Milliseconds()+generationsPerRetention-1) / generationsPerRetention
}

// Pruner prunes one directory.
type Pruner struct {
	config    Config
	directory *datadir.Directory
	genesis   ledgerapi.Details
	feed      *feed.Feed
	logger    *slog.Logger
	// archivedTimestampMs is the time of the last block of the archive that is furthest behind, or 0 before an answer.
	archivedTimestampMs atomic.Uint64
	isFailing           atomic.Bool
	// constantFileChecks holds the time of the last successful verifyConstantFiles, by the index of the archive.
	constantFileChecks map[int]time.Time
}

// New returns the Pruner of blocks, and lets that feed read the archives until lifetime ends.
func New(lifetime context.Context, config Config, directory *datadir.Directory, genesis ledgerapi.Details, blocks *feed.Feed, logger *slog.Logger) *Pruner {
	sampler := rate.Sometimes{Interval: failureLogInterval}
	blocks.Archives = &feed.Archives{
		Reader: archive.BlockReader{Stores: config.Archives, ChainID: genesis.ChainID}, Lifetime: lifetime,
		ReportFailure: func(err error) { sampler.Do(func() { logger.Error("cannot read a pruned block", "error", err) }) },
	}
	return &Pruner{config: config, directory: directory, genesis: genesis, feed: blocks, logger: logger, constantFileChecks: map[int]time.Time{}}
}

// Run prunes until ctx ends. It first verifies the old headers, which a start skips.
func (p *Pruner) Run(ctx context.Context) {
	if err := p.feed.Chain.VerifyPrunedHeaders(ctx, p.genesis.ChainID); err != nil && ctx.Err() == nil {
		p.isFailing.Store(true)
		p.logger.Error("the headers of the pruned blocks are damaged; empty this directory, so that it is copied again", "error", err)
		return
	}
	interval := min(max(p.config.Retention/roundsPerRetention, shortestRoundInterval), longestRoundInterval)
	sampler := rate.Sometimes{Interval: failureLogInterval}
	for delay := time.Duration(0); len(p.config.Archives) > 0 && wait.Sleep(ctx, delay); delay = interval {
		err := p.PruneBlocks(ctx)
		if p.isFailing.Store(err != nil); err != nil && ctx.Err() == nil {
			sampler.Do(func() { p.logger.Error("pruning has stopped, and the blocks stay on this disk", "error", err) })
		}
	}
}

// PruneBlocks deletes every body that is older than the retention and that all archives hold. It must not run beside Run.
func (p *Pruner) PruneBlocks(ctx context.Context) error {
	archivedEnd, err := p.loadArchivedEnd(ctx)
	for err == nil {
		var firstHeight, endHeight uint64
		if firstHeight, endHeight, err = p.selectStep(archivedEnd); err != nil || endHeight <= firstHeight {
			break
		}
		// The blocks before a refused file are still pruned.
		var verifyErr error
		for index, source := range p.config.Archives {
			if err := p.verifyConstantFiles(ctx, index); err != nil {
				return err
			}
			var sourceErr error
			endHeight, sourceErr = p.verifyArchive(ctx, source, firstHeight, endHeight)
			verifyErr = errors.Join(verifyErr, sourceErr)
		}
		if endHeight <= firstHeight {
			return verifyErr
		}
		if err = p.feed.Chain.Prune(endHeight, p.genesis.PriorityAccounts); err == nil {
			p.logger.Info("pruned archived blocks", "first_height", firstHeight, "last_height", endHeight-1)
		}
		err = errors.Join(err, verifyErr)
	}
	return err
}

// loadArchivedEnd returns the height below which every archive claims to have all blocks.
func (p *Pruner) loadArchivedEnd(ctx context.Context) (uint64, error) {
	var oldest archive.Entry
	for index, source := range p.config.Archives {
		latest, err := archive.OpenBlocks(source).LoadLatest(ctx)
		if err != nil {
			return 0, err
		}
		if index == 0 || latest.LastHeight < oldest.LastHeight {
			oldest = latest
		}
	}
	// The time comes from the own chain, so that no false index hides a delay.
	tip := p.feed.GetTip()
	if header, err := p.feed.LoadHeader(tip, min(oldest.LastHeight, tip.GetHead().Height)); err == nil {
		p.archivedTimestampMs.Store(header.TimestampMs)
	}
	return oldest.LastHeight + 1, nil
}

// selectStep returns consecutive stored bodies that may be pruned once they are verified.
func (p *Pruner) selectStep(archivedEnd uint64) (firstHeight, endHeight uint64, err error) {
	firstHeight, endHeight, err = p.feed.Chain.LoadPrunableRange()
	headTimestampMs, retentionMs := p.feed.GetTip().GetHead().TimestampMs, uint64(p.config.Retention.Milliseconds())
	expiredEnd := firstHeight
	for retainedHeight := min(endHeight, archivedEnd, firstHeight+stepBlocksMax); err == nil && expiredEnd < retainedHeight; {
		middle := (expiredEnd + retainedHeight) / 2
		header, loadErr := p.feed.Chain.LoadHeader(middle)
		if err = loadErr; header.TimestampMs+retentionMs <= headTimestampMs {
			expiredEnd = middle + 1
		} else {
			retainedHeight = middle
		}
	}
	return firstHeight, expiredEnd, err
}

// verifyArchive returns the height, at most endHeight, below which source has the stored blocks byte for byte. It reads
// them as a client's request would, but without a cache.
func (p *Pruner) verifyArchive(ctx context.Context, source archive.Store, firstHeight, endHeight uint64) (verifiedEnd uint64, _ error) {
	verifiedBytes := 0
	for verifiedEnd = firstHeight; verifiedEnd < endHeight && verifiedBytes < stepBytesMax; {
		segment, err := archive.FindSegment(ctx, source, p.genesis.ChainID, verifiedEnd)
		if err != nil {
			return verifiedEnd, err
		}
		segmentEnd := min(endHeight, segment.GetLastHeight()+1)
		for height := verifiedEnd; height < segmentEnd; height++ {
			stored, err := p.feed.Chain.LoadBlock(height)
			if errors.Is(err, store.ErrPruned) { // An import has left a gap above these blocks.
				return height, nil
			}
			if err != nil {
				return verifiedEnd, err
			}
			if !bytes.Equal(stored, segment.GetBlock(height)) {
				return verifiedEnd, segment.NewFileError(fmt.Errorf("its block %d differs from the stored one", height))
			}
			verifiedBytes += len(stored)
		}
		verifiedEnd = segmentEnd
	}
	return verifiedEnd, nil
}

// verifyConstantFiles checks that an archive has what a restore needs besides the blocks. A pruned chain cannot supply that.
func (p *Pruner) verifyConstantFiles(ctx context.Context, archiveIndex int) error {
	if time.Since(p.constantFileChecks[archiveIndex]) < constantFileCheckInterval {
		return nil
	}
	_, err := p.directory.LoadArchivedGenesisState(ctx, p.genesis, p.config.Archives[archiveIndex])
	if err == nil {
		err = archive.VerifyDescription(ctx, p.config.Archives[archiveIndex], p.genesis)
	}
	if err == nil {
		p.constantFileChecks[archiveIndex] = time.Now()
	}
	return err
}
