package service

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/feed"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// RecoverOptions names a replica, and what its directory must hold.
type RecoverOptions struct {
	// ReplicaIndex may be nil for a single replica.
	ReplicaIndex *int
	// WatermarkDirectory is as in Config.
	WatermarkDirectory string
	Heads              []ledgerapi.SignedHeads
	// HeightMin is the highest block that a node reports without a signature.
	HeightMin uint64
	// NodeBlocks holds the blocks that nodes report without a signature.
	NodeBlocks []NodeBlock
	// DiscardsWatermark accepts a directory that lacks what the replica has published on this machine.
	DiscardsWatermark bool
	// AcceptsLoss abandons the blocks that the directory lacks, unless a node shows one before the next block.
	AcceptsLoss bool
	// AbandonsLostBlocks abandons them whatever a node shows or has shown. It implies DiscardsWatermark.
	AbandonsLostBlocks bool
}

// NodeBlock is a block that a node has applied.
type NodeBlock struct {
	ledger.BlockRef
	TimestampMs uint64
	// HeadHeight is the height of the node's head, which is this block or a descendant.
	HeadHeight uint64
}

// Recovery describes a recovered directory.
type Recovery struct {
	// Head includes the blocks that are only in the Raft log so far.
	Head ledger.BlockRef `json:"head"`
	Term uint64          `json:"term"`
}

// Recover lets a stopped replica start without the other replicas' confirmation, until the machine's next reboot.
// The caller guarantees that all replicas are stopped, and that the absent ones return only with empty directories.
func Recover(directory string, options RecoverOptions) (_ Recovery, err error) {
	r := &replica{config: Config{WatermarkDirectory: options.WatermarkDirectory}}
	loaded, err := datadir.LoadManifest(directory, false)
	if err != nil {
		return Recovery{}, err
	}
	r.genesis = loaded.Genesis
	r.directory = new(replicaDirectory)
	if r.directory.Directory, err = datadir.Lock(directory); err != nil {
		return Recovery{}, err
	}
	defer func() { err = errors.Join(err, r.directory.Close()) }()
	if err := r.directory.OpenChain(func(error) {}); err != nil { // The failed read returns the error.
		return Recovery{}, err
	}
	if err := r.directory.clearCorruptionMarker(); err != nil {
		return Recovery{}, err
	}
	if r.feed, err = feed.Load(r.directory.Chain, r.genesis.ChainID); err != nil {
		return Recovery{}, err
	}
	log, err := store.OpenRaftLog(vfs.Default, r.directory.JoinPath(datadir.RaftDirectoryName))
	if err != nil {
		return Recovery{}, err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	tip, forks, err := r.loadLoggedTip(log)
	if err != nil {
		return Recovery{}, err
	}
	loss := acceptedLoss{TimestampMsMax: uint64(time.Now().UnixMilli()), HeadHeight: tip.GetHead().Height, IsUnconditional: options.AbandonsLostBlocks}
	loss.HeadHash, loss.KeptBranchMin = tip.GetHead().Hash, r.directory.selectKeptBranchMin(tip.GetHead().Branch)
	lost, err := LoadSignedHeads(r.directory.JoinPath(datadir.LostHeadsFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Recovery{}, err
	}
	if err == nil && !options.AbandonsLostBlocks {
		options.Heads = append([]ledgerapi.SignedHeads{lost}, options.Heads...)
	} else if headers, err := lost.Verify(r.genesis.ChainID, r.genesis.ProducerKey); err == nil {
		proven := headers[len(headers)-1]
		loss.TimestampMsMax, loss.ProvenHeight = max(loss.TimestampMsMax, proven.TimestampMs), proven.Height
		loss.KeptBranchMin = max(loss.KeptBranchMin, r.directory.selectKeptBranchMin(proven.Branch))
	}
	if err := r.checkRecovery(tip, forks, options); err != nil {
		return Recovery{}, err
	}
	term, err := r.confirmLog(log, tip.GetHead(), options)
	if err == nil && (options.AcceptsLoss || options.AbandonsLostBlocks) {
		err = r.directory.addAcceptedLosses(loss)
	}
	if err != nil {
		return Recovery{}, err
	}
	return Recovery{Head: tip.GetHead().Ref(), Term: term}, os.RemoveAll(r.directory.JoinPath(datadir.LostHeadsFileName))
}

// loadLoggedTip returns the tip that the chain has once the rest of log is applied, and the forks in that rest.
func (r *replica) loadLoggedTip(log *store.RaftLog) (_ feed.Tip, forks []ledgerapi.Fork, _ error) {
	tip := r.feed.GetTip()
	applied, err := r.directory.Chain.LoadPosition()
	if err != nil || !log.HasEntry(applied) {
		return tip, nil, err
	}
	entries, err := log.ListEntriesAfter(applied.Index)
	for _, entry := range entries {
		if len(entry.Data) == 0 {
			continue
		}
		logged, err := decodeCommand(entry.Data)
		if err != nil {
			return nil, nil, err
		}
		branch := make([]*ledgersim.Block, len(logged.Branch))
		for index, encoded := range logged.Branch {
			if branch[index], err = ledgersim.WrapBlock(r.genesis.ChainID, encoded); err != nil {
				return nil, nil, err
			}
		}
		if len(branch) > 0 {
			if !slices.ContainsFunc(tip, func(block *ledgersim.Block) bool { return block.Hash == branch[0].Parent }) {
				return nil, nil, fmt.Errorf("block %d in Raft entry %d belongs to another branch than the directory's chain; to keep that chain, "+
					"delete raft/ and recover without --replica-index", branch[0].Height, entry.GetIndex())
			}
			tip = slices.Concat(tip[:branch[0].Height-tip[0].Height], branch) // The store lacks these blocks, so all are kept.
		}
		if logged.Fork != nil {
			forks = append(forks, *logged.Fork)
		}
	}
	return tip, forks, err
}

func (r *replica) checkRecovery(tip feed.Tip, loggedForks []ledgerapi.Fork, options RecoverOptions) error {
	if height := tip.GetHead().Height; height < options.HeightMin {
		return fmt.Errorf("%w: a node has block %d, and the chain ends at %d", feed.ErrLostBlocks, options.HeightMin, height)
	}
	blocks := slices.Clone(options.NodeBlocks)
	for _, heads := range options.Heads {
		headers, err := heads.Verify(r.genesis.ChainID, r.genesis.ProducerKey)
		if err == nil {
			err = r.feed.CheckHeads(tip, headers)
		}
		if err != nil {
			return err
		}
		for _, header := range headers {
			ref := ledger.BlockRef{Height: header.Height, Hash: header.ComputeHash(r.genesis.ChainID)}
			blocks = append(blocks, NodeBlock{ref, header.TimestampMs, headers[len(headers)-1].Height})
		}
	}
	for _, block := range blocks {
		if err := r.checkNodeBlock(tip, loggedForks, block); err != nil {
			return err
		}
	}
	return nil
}

// checkNodeBlock requires that block is on the chain that ends with tip, or that a fork or a split explains the difference.
func (r *replica) checkNodeBlock(tip feed.Tip, loggedForks []ledgerapi.Fork, block NodeBlock) error {
	own, err := r.feed.LoadHeader(tip, block.Height)
	if err != nil || own.ComputeHash(r.genesis.ChainID) == block.Hash {
		return err
	}
	forks, err := r.directory.Chain.LoadForks(block.HeadHeight+1, ledger.FinalityDepth)
	if err != nil {
		return err
	}
	isOrphaned := slices.ContainsFunc(append(forks, loggedForks...), func(fork ledgerapi.Fork) bool {
		return fork.FirstHeight <= block.Height && fork.TipHeight > block.HeadHeight
	})
	// The two blocks of a split at one height share their timestamp. An abandoned split leaves no other record.
	if block.Height+ledger.FinalityDepth > block.HeadHeight && (isOrphaned || own.TimestampMs == block.TimestampMs) {
		return nil
	}
	return fmt.Errorf("%w: a node has another block %d, with hash %s", feed.ErrLostBlocks, block.Height, block.Hash)
}

func (r *replica) confirmLog(log *store.RaftLog, head *ledgersim.Block, options RecoverOptions) (term uint64, err error) {
	config := consensus.Config{ReplicaCount: max(1, log.State.ReplicaCount), Log: log, StateMachine: stateMachine{r}}
	if options.ReplicaIndex != nil {
		config.Index = *options.ReplicaIndex
	}
	if config.Index < 0 || config.Index >= config.ReplicaCount || (options.ReplicaIndex == nil && config.ReplicaCount > 1) {
		return 0, fmt.Errorf("the directory's replica count is %d; pass its --replica-index, 0 to %d", config.ReplicaCount, config.ReplicaCount-1)
	}
	if err := r.directory.restoreInstanceTime(log); err != nil {
		return 0, err
	}
	if !options.AbandonsLostBlocks {
		if err := r.directory.makeLossesConditional(head.Height); err != nil {
			return 0, err
		}
	}
	if options.DiscardsWatermark || options.AbandonsLostBlocks {
		if err := r.discardWatermark(config.Index, config.ReplicaCount); err != nil {
			return 0, err
		}
	}
	if config.Watermarks, err = r.locateRecoveredWatermark(config.Index); err != nil {
		return 0, err
	}
	storage, err := consensus.OpenStorage(config)
	if err == nil {
		err = storage.CheckRecoverable()
	}
	if err == nil && !options.AbandonsLostBlocks {
		err = r.directory.removeLossesOfOtherHeads(head, true)
	}
	if err != nil {
		return 0, err
	}
	return storage.Recover(uint64(time.Now().UnixMilli()))
}
