package service

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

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
	// Waivers names the evidence without which the ledger may resume from this directory.
	Waivers consensus.Waivers
	// ResetsMembers deletes the stored membership and the Raft log, so that the next start takes the replicas from its flags.
	ResetsMembers bool
}

// abandonsStoredBlocks reports whether the operator accepts the loss of blocks that the directory once had.
func (o RecoverOptions) abandonsStoredBlocks() bool {
	return o.Waivers.Watermarks || o.Waivers.Objections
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
}

// Recover lets a stopped replica resume without the absent ones, until its first entry of the resumed ledger or the machine's next reboot.
// The caller guarantees that those never return with their directories, unless a leader can confirm them.
func Recover(directory string, options RecoverOptions) (Recovery, error) {
	return recoverOnFileSystem(vfs.Default, directory, options)
}

func recoverOnFileSystem(fileSystem vfs.FS, directory string, options RecoverOptions) (_ Recovery, err error) {
	r := &replica{config: Config{WatermarkDirectory: options.WatermarkDirectory}}
	loaded, err := datadir.LoadManifest(directory, false)
	if err != nil {
		return Recovery{}, err
	}
	r.genesis = loaded.Genesis
	if r.directory, err = datadir.Lock(directory); err != nil {
		return Recovery{}, err
	}
	defer func() { err = errors.Join(err, r.directory.Close()) }()
	r.directory.FileSystem = fileSystem
	if err := r.directory.OpenChain(func(error) {}); err != nil { // The failed read returns the error.
		return Recovery{}, err
	}
	if err := verifyChain(r.directory); err != nil {
		return Recovery{}, err
	}
	if r.feed, err = feed.Load(r.directory.Chain, r.genesis.ChainID); err != nil {
		return Recovery{}, err
	}
	if _, err := r.directory.Chain.LoadSnapshot(); errors.Is(err, store.ErrNotFound) {
		return Recovery{}, errors.New("the chain has no snapshot of the accounts; to rebuild a replica from a mirror, run kaldera ledger restore")
	} else if err != nil {
		return Recovery{}, err
	}
	var recovery Recovery
	if err := r.useRaftLog(func(log *store.RaftLog) (err error) {
		recovery.Head, err = r.checkDirectory(log, options)
		return err
	}); err != nil {
		return Recovery{}, err
	}
	if options.abandonsStoredBlocks() {
		if err := r.directory.Chain.ResetRecordedHeight(); err != nil {
			return Recovery{}, err
		}
	}
	if options.ResetsMembers {
		if err := os.RemoveAll(r.directory.JoinPath(datadir.RaftDirectoryName)); err != nil {
			return Recovery{}, err
		}
		if err := r.directory.Chain.DeleteMembers(); err != nil {
			return Recovery{}, err
		}
	}
	return recovery, r.useRaftLog(func(log *store.RaftLog) error { return r.recordRecovery(log, options) })
}

func (r *replica) useRaftLog(use func(*store.RaftLog) error) error {
	log, err := store.OpenRaftLog(r.directory.FileSystem, r.directory.JoinPath(datadir.RaftDirectoryName))
	if err != nil {
		return err
	}
	return errors.Join(use(log), log.Close())
}

// checkDirectory returns the head from which the ledger would resume, unless that loses a block that options do not waive. It changes nothing.
func (r *replica) checkDirectory(log *store.RaftLog, options RecoverOptions) (head ledger.BlockRef, _ error) {
	tip, forks, err := r.loadLoggedTip(log)
	if err != nil {
		return head, err
	}
	// A reset deletes the log, one of whose blocks may have been published.
	if logged, stored := tip.GetHead(), r.feed.GetTip().GetHead(); options.ResetsMembers && logged.Hash != stored.Hash {
		return head, fmt.Errorf("block %d is only in raft/; use a directory whose chain has it, or delete raft/ to abandon it", logged.Height)
	}
	if err := r.checkRecovery(tip, forks, options); err != nil {
		return head, err
	}
	if !options.Waivers.Watermarks {
		err = r.checkWatermarks(log, options)
	}
	if err == nil && !options.abandonsStoredBlocks() {
		err = r.checkRecordedHeight(tip.GetHead().Height)
	}
	return tip.GetHead().Ref(), err
}

// checkRecordedHeight refuses a directory that has stored a block above headHeight.
func (r *replica) checkRecordedHeight(headHeight uint64) error {
	recordedHeight, _, err := store.LoadRecordedHeight(r.directory.FileSystem, r.directory.JoinPath(datadir.ChainDirectoryName))
	if err == nil && recordedHeight > headHeight {
		return fmt.Errorf("%w: it has stored block %d, and its damaged log ends at %d; use another directory, or accept the loss with --abandon-lost-blocks",
			consensus.ErrLostBlocks, recordedHeight, headHeight)
	}
	return err
}

// checkWatermarks compares the directory with each watermark of this ledger on the machine. With options.ReplicaIndex it omits those of
// other replicas that run in directories of their own, because they take part in the resume.
func (r *replica) checkWatermarks(log *store.RaftLog, options RecoverOptions) error {
	last, err := r.directory.Chain.LoadPosition()
	if err != nil {
		return err
	}
	if log.HasEntry(last) && !options.ResetsMembers {
		last = log.GetLastPosition()
	}
	ownIndex := *cmp.Or(options.ReplicaIndex, new(0))
	statuses := []consensus.Status{{Index: ownIndex, Committed: log.State.Compacted}}
	for index := range consensus.IndexCount {
		file, err := r.locateWatermark(index)
		if err != nil {
			return err
		}
		watermark, loadErr := file.LoadWatermark()
		isOfOtherDirectory, ownerErr := file.IsOfOtherDirectory()
		if err := cmp.Or(loadErr, ownerErr); err != nil {
			return err
		}
		if options.ReplicaIndex == nil || index == ownIndex || !isOfOtherDirectory {
			statuses = append(statuses, consensus.Status{Index: index, Committed: watermark.Committed})
		}
	}
	return consensus.CheckWatermarks(statuses, last)
}

// loadLoggedTip is extendTip for the unapplied entries of log.
func (r *replica) loadLoggedTip(log *store.RaftLog) (feed.Tip, []ledgerapi.Fork, error) {
	applied, err := r.directory.Chain.LoadPosition()
	if err != nil || !log.HasEntry(applied) {
		return r.feed.GetTip(), nil, err
	}
	tail, err := log.ListEntriesAfter(applied.Index)
	if err != nil {
		return nil, nil, err
	}
	return r.extendTip(tail)
}

// checkRecovery is stricter than a proposal: the operator has chosen these nodes, so even their blocks that are not final must be explained.
func (r *replica) checkRecovery(tip feed.Tip, loggedForks []ledgerapi.Fork, options RecoverOptions) error {
	blocks, heightMin := slices.Clone(options.NodeBlocks), options.HeightMin
	for _, heads := range options.Heads {
		headers, err := heads.Verify(r.genesis.ChainID, r.genesis.ProducerKey)
		if err != nil {
			return err
		}
		heightMin = max(heightMin, headers[len(headers)-1].Height)
		for _, header := range headers {
			ref := ledger.BlockRef{Height: header.Height, Hash: header.ComputeHash(r.genesis.ChainID)}
			blocks = append(blocks, NodeBlock{ref, header.TimestampMs, headers[len(headers)-1].Height})
		}
	}
	var refusal error
	if height := tip.GetHead().Height; height < heightMin {
		refusal = fmt.Errorf("%w: a node has block %d, and the chain ends at %d", consensus.ErrLostBlocks, heightMin, height)
	}
	blocksByHead := map[uint64][]ledger.BlockRef{}
	for _, block := range blocks {
		blocksByHead[block.HeadHeight] = append(blocksByHead[block.HeadHeight], block.BlockRef)
		if refusal == nil {
			refusal = r.checkNodeBlock(tip, loggedForks, block)
		}
	}
	if !errors.Is(refusal, consensus.ErrLostBlocks) {
		return refusal
	}
	if blocksByHead[heightMin] == nil {
		blocksByHead[heightMin] = []ledger.BlockRef{} // Only the height of this head is known.
	}
	largest := consensus.Loss{IsExact: true}
	for _, headHeight := range slices.Sorted(maps.Keys(blocksByHead)) {
		loss, err := r.describeChain(tip).ComputeLoss(headHeight, blocksByHead[headHeight])
		if err != nil {
			return errors.Join(refusal, err)
		} else if loss.IsAbove(largest) {
			largest = loss
		}
	}
	return fmt.Errorf("%w; %s", refusal, largest)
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
	return fmt.Errorf("%w: a node has another block %d, with hash %s", consensus.ErrLostBlocks, block.Height, block.Hash)
}

func (r *replica) recordRecovery(log *store.RaftLog, options RecoverOptions) (err error) {
	config := consensus.Config{ReplicaCount: max(1, log.State.ReplicaCount), Log: log, StateMachine: stateMachine{r}}
	if options.ReplicaIndex != nil {
		config.Index = *options.ReplicaIndex
	}
	members, err := stateMachine{r}.LoadMembers()
	if err != nil {
		return err
	}
	// A log that has never had a term has no count yet, and the next start takes it from --replicas.
	indexCount := config.ReplicaCount
	if log.State.Term == 0 && indexCount == 1 {
		indexCount = consensus.MembersMax
	}
	if own, found := members.FindIndex(config.Index); found && options.ReplicaIndex != nil {
		config.ReplicaCount, config.Address = len(members.List), own.Address
	} else if members.IsChanged() {
		return fmt.Errorf("the directory belongs to one of the replicas %+v; pass its --replica-index", members.List)
	} else if config.Index < 0 || config.Index >= indexCount || (options.ReplicaIndex == nil && config.ReplicaCount > 1) {
		return fmt.Errorf("the directory's replica count is at most %d; pass its --replica-index, 0 to %d", indexCount, indexCount-1)
	}
	if options.Waivers.Watermarks && config.ReplicaCount == 1 && config.Index == 0 && r.directory.HasEntry(datadir.DevelopmentFileName) {
		if err := r.detachDevelopmentLedger(); err != nil {
			return err
		}
	}
	if config.Watermarks, err = r.locateWatermark(config.Index); err != nil {
		return err
	}
	storage, err := consensus.OpenStorage(config)
	if err != nil {
		return err
	}
	return storage.Recover(options.Waivers)
}
