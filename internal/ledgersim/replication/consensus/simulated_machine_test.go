package consensus_test

import (
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

const raftDirectory = "raft"

var errCrash = errors.New("the process reached a crash point")

// disk holds the production Raft log on a file system that tracks syncs, and a chain that is synced at once.
type disk struct {
	fileSystem *vfs.MemFS
	chain      []block
	hasRun     bool
}

func newDisk() *disk { return &disk{fileSystem: vfs.NewCrashableMem(), chain: []block{genesisBlock}} }

// cloneSynced omits the unsynced writes.
func (d *disk) cloneSynced() *disk {
	return &disk{d.fileSystem.CrashClone(vfs.CrashCloneCfg{}), slices.Clone(d.chain), d.hasRun}
}

// replica is one machine.
type replica struct {
	*cluster
	index         int
	disk          *disk
	backup        *disk
	watermark     consensus.Watermark
	process       *process
	clockOffsetMs int
	// syncDelayMs is added to each write.
	syncDelayMs int
	// writesUntilCrash, unless 0, counts down to a crash just before a write of the watermark or the chain.
	writesUntilCrash int

	// isRetired is set once the operator has switched off a removed replica.
	isRetired bool
	// isRolledBack is set from a loss of synced data until the replica takes part again.
	isRolledBack bool
	// mayResumeAlone is set if the replica has taken part, and at most its process has been killed since.
	mayResumeAlone bool
	// votes holds the candidate of each term for which the current disk has granted a vote.
	votes map[uint64]uint64
}

func (r *replica) passCrashPoint() error {
	r.writesUntilCrash--
	if r.writesUntilCrash == 0 {
		return errCrash
	}
	return nil
}

func (r *replica) LoadWatermark() (consensus.Watermark, error) { return r.watermark, nil }

func (r *replica) SaveWatermark(watermark consensus.Watermark) error {
	err := r.passCrashPoint()
	if err == nil {
		r.watermark, r.mayResumeAlone = watermark, r.mayResumeAlone && watermark.ReplicaCount > 0
	}
	return err
}

func (r *replica) openProcess() *process {
	log, err := store.OpenRaftLog(r.disk.fileSystem, raftDirectory)
	if err != nil && r.isRolledBack {
		r.disk.fileSystem = vfs.NewCrashableMem() // The operator deletes a log that Pebble refuses.
		log, err = store.OpenRaftLog(r.disk.fileSystem, raftDirectory)
	}
	require.NoError(r.t, err)
	r.writesUntilCrash = 0
	r.process = &process{replica: r, log: log}
	r.process.storage = require.Value(consensus.OpenStorage(consensus.Config{
		Index: r.index, Address: addresses[r.index], ReplicaCount: r.initialCount, Addresses: addresses,
		Log: log, Watermarks: r, StateMachine: r.process, IsFirstStart: !r.disk.hasRun && len(r.published) == 1,
		GetTime:         func() time.Time { return time.UnixMilli(int64(r.nowMs + r.clockOffsetMs)) },
		ObjectionWindow: consensus.DefaultObjectionWindow, HeadAgeMax: consensus.DefaultObjectionWindow, IsFast: r.blockIntervalMs < 1000,
	}))
	r.disk.hasRun = true
	return r.process
}

func (r *replica) startProcess() {
	if r.process != nil || r.isRetired {
		return
	}
	err := r.openProcess().storage.CheckConfirmed()
	r.logEvent("replica %d starts: %v", r.index, err)
	if err != nil && r.mayResumeAlone {
		r.t.Fatalf("replica %d is unconfirmed after a mere process restart: %v", r.index, err)
	}
	if len(r.replicas) == 1 && r.process.storage.CheckAlone() != nil {
		r.killProcess()
		return
	}
	r.process.startJoin(nil)
	r.process.scheduleTask(r.random.IntN(tickMs), r.process.handleTick)
}

func (r *replica) killProcess() {
	if p := r.process; p != nil {
		r.logEvent("replica %d stops", r.index)
		r.process = nil
		for _, running := range []coroutine{p.joinCoroutine, p.planCoroutine} {
			if running.stop != nil {
				running.stop()
			}
		}
		require.NoError(r.t, p.log.Close())
	}
}

// cutPower loses the unsynced writes and the watermark.
func (r *replica) cutPower() {
	synced := r.disk.cloneSynced()
	r.killProcess()
	r.disk, r.watermark, r.mayResumeAlone = synced, consensus.Watermark{}, false
}

func (r *replica) replaceDisk(replacement *disk) {
	r.killProcess()
	r.logEvent("replica %d gets a disk with %d of %d blocks", r.index, len(replacement.chain), len(r.published))
	r.disk, r.isRolledBack, r.mayResumeAlone, r.votes = replacement, true, false, nil
}

// damageLog truncates the newest file of Pebble's write-ahead log, or flips a bit in it.
func (r *replica) damageLog(damaged *disk) {
	names := require.Value(damaged.fileSystem.List(raftDirectory))
	path := raftDirectory + "/" + slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") }))
	input := require.Value(damaged.fileSystem.Open(path))
	content := require.Value(io.ReadAll(input))
	if offset := r.random.IntN(len(content) + 1); offset == len(content) || r.random.IntN(2) == 0 {
		content = content[:offset]
	} else {
		content[offset] ^= 1
	}
	output := require.Value(damaged.fileSystem.Create(path, vfs.WriteCategoryUnspecified))
	require.Value(output.Write(content))
	directory := require.Value(damaged.fileSystem.OpenDir(raftDirectory))
	require.NoError(r.t, errors.Join(input.Close(), output.Sync(), output.Close(), directory.Sync(), directory.Close()))
}

// recoverDirectory runs the recovery command, which refuses a directory that lacks a published block.
func (r *replica) recoverDirectory(waivers consensus.Waivers) (isRecovered bool) {
	storage := r.openProcess().storage
	defer r.killProcess()
	if !r.isMajorityRestored && storage.GetStatus().Last.Compare(r.published[len(r.published)-1].position) < 0 {
		return false
	}
	return storage.Recover(waivers) == nil
}
