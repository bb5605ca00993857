package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/blockserver"
	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/diskspace"
	"github.com/kaldera-market/kaldera/internal/ledgersim/egress"
	"github.com/kaldera-market/kaldera/internal/ledgersim/feed"
	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
)

// Open locks a directory that Init created, recovers its ledger with an empty mempool, and starts to
// replicate. One of several replicas needs only the producer key; it copies the rest unless ctx ends.
func Open(ctx context.Context, directory string, config Config) (*Producer, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	isSingle := config.Membership.IsSingle()
	checkManifest := func() (err error) {
		if isSingle || datadir.IsInitialized(directory) {
			_, err = datadir.LoadManifest(directory, false)
		}
		return err
	}
	if err := checkManifest(); err != nil && (isSingle || !errors.Is(err, datadir.ErrDamagedManifest)) {
		return nil, err
	}
	producerKey, err := keyfile.Load(filepath.Join(directory, datadir.ProducerKeyFileName))
	if err != nil {
		return nil, fmt.Errorf("every replica needs a copy of the ledger's %s: %w", datadir.ProducerKeyFileName, err)
	}
	peers, err := replication.NewPeers(config.Membership, producerKey)
	if err != nil {
		return nil, err
	}
	data, err := datadir.Lock(directory)
	if err != nil {
		return nil, err
	}
	data.FileSystem = config.FileSystem
	opened := &replica{
		config: config, startTime: time.Now(), keys: heldKeys{current: producerKey}, peers: peers, directory: data,
		disk: &diskspace.Monitor{FileSystem: config.FileSystem, Directory: directory, ReserveBytes: config.DiskReserveBytes},
	}
	opened.egress, opened.signers = egress.NewReplicaScheduler(!isSingle), &signerKeys{replica: opened}
	opened.state.reportPanic = opened.reportPanic
	opened.credentials = httpapi.NewCredentialChecker(opened.signers.listCurrent)
	opened.timings = feed.NewTimings(func() time.Time {
		return opened.group.GetAgreedTime().Add(-time.Duration(opened.clockCheck.leadNs.Load()))
	})
	opened.encoder = blockserver.NewEncoder(opened.signers.encodeShards, func() ledger.Profile { return opened.genesis.Profile }, opened.timings, config.Logger)
	opened.encoder.EncodeRegionalShards = opened.signers.encodeRegionalShards
	err = cmp.Or(opened.checkDisk(), data.SyncFile(datadir.ProducerKeyFileName), opened.loadNextKeyAtStart(),
		opened.openOrReplace(datadir.ManifestFileName, checkManifest))
	if err == nil {
		err = opened.openOrReplace(datadir.ChainDirectoryName, func() error { return opened.openChain(ctx) })
	}
	if err == nil && isSingle {
		opened.egress.StartPacedQueue(opened.config.computePacingRateMin())
	} else if err == nil {
		opened.egress.StartPacing(opened.config.computePacingRateMin())
	}
	if err == nil {
		err = opened.openOrReplace(datadir.RaftDirectoryName, opened.openGroup)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the ledger in %s: %w", directory, err), data.Close())
	}
	context.AfterFunc(opened.chainLifetime, func() { opened.group.Fail(context.Cause(opened.chainLifetime)) })
	return startProducer(opened), nil
}

// OpenChain loads the chain, which it first copies if it is absent. After an error the chain is closed.
func (r *replica) openChain(ctx context.Context) error {
	isReplicated := !r.peers.IsSingle()
	if isReplicated && r.directory.HasEntry(corruptionMarkerPath) {
		return errMarkedCorrupt
	}
	if err := r.directory.OpenChain(r.newCorruptionHandler()); err != nil {
		return err
	}
	r.snapshots = snapshotWriter{chain: r.directory.Chain, generationMs: r.config.Pruning.ComputeGenerationMs(), logger: r.config.Logger}
	_, err := r.directory.Chain.LoadHeadHeight()
	if !datadir.IsInitialized(r.directory.Path) || (isReplicated && (errors.Is(err, store.ErrNotFound) || r.hasDamagedFiles())) {
		err = r.copyDirectory(ctx)
	}
	if err == nil {
		err = r.loadContents()
	}
	if err == nil {
		err = r.waitForMembership(ctx)
	}
	if err = cmp.Or(context.Cause(r.chainLifetime), err); err != nil {
		err, r.directory.Chain = errors.Join(err, r.directory.CloseChain()), nil
	}
	return err
}

func (r *replica) loadContents() (err error) {
	r.genesis, err = r.directory.LoadGenesis(false)
	if err != nil {
		return err
	}
	if err := r.config.applyProfile(r.genesis.Profile); err != nil {
		return err
	}
	r.snapshots.profile = r.genesis.Profile
	r.credentials.ChainID = r.genesis.ChainID
	if r.genesis.HasFaucet {
		r.faucetKey, err = keyfile.Load(r.directory.JoinPath(datadir.FaucetKeyFileName))
		if err != nil {
			return err
		}
	}
	r.feed, err = feed.Load(r.directory.Chain, r.genesis.ChainID)
	if err != nil {
		return err
	}
	if _, _, err := r.getHeadKey(); err != nil {
		return err
	}
	return cmp.Or(r.retireKey(), r.recoverLedger())
}

func (r *replica) openGroup() error {
	watermark, err := r.locateWatermark(r.peers.Index)
	if err != nil {
		return err
	}
	isFirstStart, err := r.claimFirstStart()
	if err != nil {
		return err
	}
	watermark.RemoveOrphans()
	objectionWindow, headAgeMax := r.selectObjectionTimes()
	r.peers.Differences = forkDifferences{}
	r.group, err = replication.Open(replication.Config{
		Directory: r.directory.JoinPath(datadir.RaftDirectoryName), Peers: r.peers, StateMachine: stateMachine{r},
		PrepareCommand: stateMachine{r}.prepareCommand,
		Watermarks:     watermark, IsFirstStart: isFirstStart, ObjectionWindow: objectionWindow, HeadAgeMax: headAgeMax,
		IsFast: r.genesis.Profile == ledger.ProfileFast, FileSystem: r.config.FileSystem, Disk: r.disk,
		Egress: r.egress, SaturationBytesPerSecond: saturationShare * r.config.computePacingRateMin(), Logger: r.config.Logger,
	})
	return err
}

// selectObjectionTimes returns the values for consensus.Config. A caller who steps the ledger decides when it continues, and a devnet
// compares its replicas with all its nodes before it starts them.
func (r *replica) selectObjectionTimes() (objectionWindow, headAgeMax time.Duration) {
	isDevelopment := r.directory.HasEntry(datadir.DevelopmentFileName)
	switch {
	case r.config.IsManual, isDevelopment && (r.peers.IsSingle() || r.feed.GetTip().GetHead().Height == 0):
		return 0, 0
	case isDevelopment:
		return consensus.DefaultObjectionWindow, 0
	}
	// A successor of the head is final only after two more blocks.
	return consensus.DefaultObjectionWindow, max(consensus.DefaultObjectionWindow, ledger.FinalityDepth*r.config.BlockInterval)
}

// recoverLedger replays the blocks after the snapshot, which also rebuilds the undo records.
func (r *replica) recoverLedger() error {
	chain := r.directory.Chain
	snapshot, err := chain.LoadSnapshot()
	if err != nil {
		return err
	}
	options := ledgersim.Options{
		Seed: r.config.Seed, FirstKey: r.genesis.ProducerKey, Profile: r.genesis.Profile, IntervalMs: uint64(r.config.BlockInterval.Milliseconds()),
		BlockBytesMax: r.config.BlockBytesMax, FindFinalHash: r.findFinalHash, AccountsMax: r.config.AccountsMax,
		InspectData: r.config.InspectData, InspectMemo: r.config.InspectMemo,
	}
	r.state.ledger, err = ledgersim.DecodeSnapshot(snapshot, r.keys.getCurrent(), options)
	if err != nil {
		return err
	}
	r.snapshots.resetCounts()
	return r.replayChain(r.state.ledger.Head().Height + 1)
}

// replayChain applies the stored blocks from firstHeight on, and the stored holds, to the ledger in memory.
func (r *replica) replayChain(firstHeight uint64) error {
	chain := r.directory.Chain
	if err := r.updatePriority(r.state.ledger); err != nil {
		return err
	}
	for height := firstHeight; height <= r.feed.GetTip().GetHead().Height; height++ {
		encoded, err := chain.LoadBlock(height)
		if err != nil {
			return err
		}
		if err := r.state.ledger.ReplayBlock(encoded); err != nil {
			return err
		}
		r.snapshots.countBlock(encoded)
	}
	r.accountCount.Store(int64(r.state.ledger.CountAccounts()))
	holds, err := chain.LoadHolds()
	r.state.ledger.RestoreHolds(holds)
	return err
}

func (r *replica) findFinalHash(height uint64) (ledger.Hash, bool) {
	header, err := r.directory.Chain.LoadHeader(height)
	if err != nil {
		r.config.Logger.Error("cannot check an anchor", "error", err)
		return ledger.Hash{}, false
	}
	return header.ComputeHash(r.genesis.ChainID), true
}
