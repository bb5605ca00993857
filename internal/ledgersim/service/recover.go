package service

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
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
	// DiscardsWatermark accepts a directory that lacks what the replica has published on this machine.
	DiscardsWatermark bool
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
	if r.genesis, err = loadManifest(directory, false); err != nil {
		return Recovery{}, err
	}
	if r.directory, err = openDataDirectory(directory); err != nil {
		return Recovery{}, err
	}
	defer func() { err = errors.Join(err, r.directory.Close()) }()
	if r.feed, err = loadFeed(r.directory.chain, r.genesis.ChainID); err != nil {
		return Recovery{}, err
	}
	log, err := store.OpenRaftLog(vfs.Default, r.directory.joinPath(raftDirectoryName))
	if err != nil {
		return Recovery{}, err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	tip, err := r.loadLoggedTip(log)
	if err != nil {
		return Recovery{}, err
	}
	if err := r.checkRecovery(tip, options); err != nil {
		return Recovery{}, err
	}
	term, err := r.confirmLog(log, options)
	if err != nil {
		return Recovery{}, err
	}
	return Recovery{Head: tip.getHead().Ref(), Term: term}, os.RemoveAll(r.directory.joinPath(lostHeadsFileName))
}

// loadLoggedTip returns the tip that the chain has once the rest of log is applied.
func (r *replica) loadLoggedTip(log *store.RaftLog) (chainTip, error) {
	tip := r.feed.getTip()
	applied, err := r.directory.chain.LoadPosition()
	if err != nil || !log.HasEntry(applied) {
		return tip, err
	}
	entries, err := log.ListEntriesAfter(applied.Index)
	for _, entry := range entries {
		if len(entry.Data) == 0 {
			continue
		}
		logged, err := decodeCommand(entry.Data)
		if err != nil {
			return nil, err
		}
		branch := make([]*ledgersim.Block, len(logged.Branch))
		for index, encoded := range logged.Branch {
			if branch[index], err = ledgersim.WrapBlock(r.genesis.ChainID, encoded); err != nil {
				return nil, err
			}
		}
		tip = tip.attachBranch(branch)
	}
	return tip, err
}

func (r *replica) checkRecovery(tip chainTip, options RecoverOptions) error {
	if height := tip.getHead().Height; height < options.HeightMin {
		return fmt.Errorf("%w: a node has block %d, and the chain ends at %d", errLostBlocks, options.HeightMin, height)
	}
	if lost, err := LoadSignedHeads(r.directory.joinPath(lostHeadsFileName)); err == nil {
		options.Heads = append([]ledgerapi.SignedHeads{lost}, options.Heads...)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, heads := range options.Heads {
		headers, err := heads.Verify(r.genesis.ChainID, r.genesis.ProducerKey)
		if err == nil {
			err = r.feed.checkHeads(tip, headers)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *replica) confirmLog(log *store.RaftLog, options RecoverOptions) (term uint64, err error) {
	config := consensus.Config{ReplicaCount: max(1, log.State.ReplicaCount), Log: log, StateMachine: stateMachine{r}}
	if options.ReplicaIndex != nil {
		config.Index = *options.ReplicaIndex
	}
	if config.Index < 0 || config.Index >= config.ReplicaCount || (options.ReplicaIndex == nil && config.ReplicaCount > 1) {
		return 0, fmt.Errorf("the directory's replica count is %d; pass its --replica-index, 0 to %d", config.ReplicaCount, config.ReplicaCount-1)
	}
	if options.DiscardsWatermark {
		if err := r.discardWatermark(config.Index, config.ReplicaCount); err != nil {
			return 0, err
		}
	}
	if config.Watermarks, err = r.locateWatermark(config.Index); err != nil {
		return 0, err
	}
	storage, err := consensus.OpenStorage(config)
	if err != nil {
		return 0, err
	}
	return storage.Recover()
}
