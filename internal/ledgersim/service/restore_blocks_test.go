package service_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/archive/archivetest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// copiedLedger makes the sources of a restore from a running ledger.
type copiedLedger struct {
	*servicetest.Fixture
	t *testing.T
}

func newCopiedLedger(t *testing.T) copiedLedger {
	return copiedLedger{servicetest.NewFixture(t, 2, service.Config{IsManual: true, WatermarkDirectory: t.TempDir()}), t}
}

func (c copiedLedger) getHead() ledger.BlockRef {
	return require.Value(c.Client.GetInfo(c.t.Context())).Head
}

func (c copiedLedger) getBlockRef(height uint64) ledger.BlockRef {
	header := require.Value(ledger.DecodeHeader(require.Value(c.Client.GetBlock(c.t.Context(), height))))
	return ledger.BlockRef{Height: height, Hash: header.ComputeHash(ledgertest.ChainID)}
}

// createMirror returns the directory of a mirror that has stopped at the head.
func (c copiedLedger) createMirror() string {
	directory := c.t.TempDir()
	running := c.StartMirror(directory, c.URL)
	running.WaitForBlock(c.getHead().Height)
	waittest.WaitUntil(c.t, "the mirror has the genesis state", func() bool {
		_, err := os.Stat(filepath.Join(directory, datadir.GenesisStateFileName))
		return err == nil
	})
	running.Stop()
	return directory
}

func (c copiedLedger) createBackup() string {
	directory := filepath.Join(c.t.TempDir(), "backup")
	require.Value(service.Backup(c.t.Context(), c.Directory, directory, c.Client))
	return directory
}

// interruptedStore fails every write of the file name once that holds lastHeight.
type interruptedStore struct {
	archive.Directory
	name       string
	lastHeight uint64
}

var errInterrupted = errors.New("the writer has stopped")

func (s interruptedStore) Save(ctx context.Context, name string, content []byte) error {
	if name == s.name && bytes.Contains(content, fmt.Appendf(nil, `"last_height":%d,`, s.lastHeight)) {
		return errInterrupted
	}
	return s.Directory.Save(ctx, name, content)
}

// createArchive saves the final blocks in segments of 3. The writer stops before it adds the last one to unwrittenName, which may be empty.
func (c copiedLedger) createArchive(unwrittenName string) archive.Directory {
	ctx, info := c.t.Context(), require.Value(c.Client.GetInfo(c.t.Context()))
	store := interruptedStore{archive.Directory(c.t.TempDir()), unwrittenName, ledger.ComputeFinalHeight(info.Head.Height)}
	require.NoError(c.t, archive.SaveConstantFiles(ctx, store, info, require.Value(c.Client.GetGenesisState(ctx)), []byte("attached")))
	writer := require.Value(archive.OpenSegmentWriter(ctx, store, info.ChainID, 100*365*24*time.Hour))
	for height := range store.lastHeight + 1 {
		err := writer.AddBlock(ctx, require.Value(c.Client.GetBlock(ctx, height)))
		if err == nil && (height%3 == 2 || height == store.lastHeight) {
			err = writer.Flush(ctx)
		}
		if !errors.Is(err, errInterrupted) {
			require.NoError(c.t, err)
		}
	}
	return store.Directory
}

func restoreLedger(t *testing.T, options service.RestoreOptions, archives ...archive.Store) (ledger.BlockRef, error) {
	options.WatermarkDirectory, options.Archives = t.TempDir(), archives
	return service.Restore(t.Context(), createKeyDirectory(t, ledgertest.NewProducerKey()), options)
}

func TestRestoreNeedsNoIndex(t *testing.T) {
	c := newCopiedLedger(t)
	expected := c.getBlockRef(c.ProduceBlocks(10).Height - ledger.FinalityDepth)
	for _, name := range []string{"blocks/latest.json", "blocks/000000/index.json"} {
		store := c.createArchive(name)
		require.Equal(t, expected, require.Value(restoreLedger(t, service.RestoreOptions{}, store)))
		archivetest.DamageFile(t, store, name, archivetest.ListDamages()["truncated"])
		require.Equal(t, expected, require.Value(restoreLedger(t, service.RestoreOptions{}, store)))
	}
}

func TestRestorePrefersAnArchivesFinalBlockToAMirrorsOrphan(t *testing.T) {
	c := newCopiedLedger(t)
	c.ProduceBlocks(6)
	options := service.RestoreOptions{MirrorDirectory: c.createMirror()}
	require.Value(c.Fork(2, ledgerapi.ForkReorder))
	require.Equal(t, c.getBlockRef(5), require.Value(restoreLedger(t, options, c.createArchive(""))))
}

func TestRestoreTakesEachBlockFromTheSourceThatHasItIntact(t *testing.T) {
	c := newCopiedLedger(t)
	// Random bytes are stored uncompressed, and fill a table's block.
	payload := make([]byte, 8192)
	require.Value(rand.NewChaCha8([32]byte{}).Read(payload))
	c.ProduceBlocks(3)
	c.SubmitTransactions(c.Client, ledgertest.SignOperations(c.Keys[0], 0, 0, append(ledgertest.NewData(string(payload[:4096])), ledgertest.NewData(string(payload[4096:]))...)))
	c.ProduceBlocks(7)
	first, second, head := c.createArchive(""), c.createArchive(""), c.ProduceBlocks(4)
	options := service.RestoreOptions{MirrorDirectory: c.createMirror()}
	require.NoError(t, require.Value(datadir.Open(options.MirrorDirectory)).Close()) // Opening a database moves its log into a table.
	damageFiles(t, filepath.Join(options.MirrorDirectory, "chain", "*.sst"), func(content []byte) []byte {
		return bytes.ReplaceAll(content, payload[2000:2032], make([]byte, 32))
	})
	_, err := restoreLedger(t, options)
	require.ErrorContains(t, err, "no source has an intact copy")
	require.Equal(t, head, require.Value(restoreLedger(t, options, first)))

	archivetest.DamageFile(t, first, archive.OpenBlocks(first).GetFileName(3), archivetest.ListDamages()["missing"])
	archivetest.DamageFile(t, second, archive.OpenBlocks(first).GetFileName(6), archivetest.ListDamages()["flipped bit"])
	archivetest.DamageFile(t, first, "archive.json", archivetest.ListDamages()["truncated"])
	require.Equal(t, c.getBlockRef(8), require.Value(restoreLedger(t, service.RestoreOptions{}, first, second)))
	_, err = restoreLedger(t, service.RestoreOptions{}, second)
	require.ErrorContains(t, err, "--last-height 5")
	require.Equal(t, c.getBlockRef(5), require.Value(restoreLedger(t, service.RestoreOptions{LastHeight: new(uint64(5))}, second)))
	_, err = restoreLedger(t, service.RestoreOptions{MirrorDirectory: c.createMirror()}, archive.Directory(filepath.Join(t.TempDir(), "unmounted")))
	require.ErrorContains(t, err, "has no blocks")
}

func TestRestoreRefusesDifferentFinalBlocksExceptThoseOfAnAbandonedBackup(t *testing.T) {
	c := newCopiedLedger(t)
	c.ProduceBlocks(3)
	resumed := c.createBackup()
	c.ProduceBlocks(8)
	abandonedMirror, abandonedBackup := c.createMirror(), c.createBackup()
	require.NoError(t, c.Close())
	c.Directory = resumed
	require.NoError(t, recoverDirectory(c.Fixture, service.RecoverOptions{Waivers: discardedWatermark}))
	c.RestartServer()
	c.ProduceBlocks(4)
	store := c.createArchive("")
	_, err := restoreLedger(t, service.RestoreOptions{MirrorDirectory: abandonedMirror}, store)
	require.ErrorContains(t, err, "different final blocks 4")
	require.Equal(t, c.getBlockRef(5), require.Value(restoreLedger(t, service.RestoreOptions{BackupDirectory: abandonedBackup}, store)))
}

func TestRestoreKeepsEveryFinalBlockOfSourcesThatStoppedAtRandomTimes(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c, random := newCopiedLedger(t), rand.New(rand.NewPCG(seed, 0))
			var options service.RestoreOptions
			var archives []archive.Store
			addArchive := func() {
				archives = append(archives, c.createArchive([]string{"", "blocks/latest.json", "blocks/000000/index.json"}[random.IntN(3)]))
			}
			steps := []func(){
				addArchive, addArchive, func() { options.MirrorDirectory = c.createMirror() }, func() { options.BackupDirectory = c.createBackup() },
			}
			c.ProduceBlocks(6)
			for _, index := range random.Perm(len(steps)) {
				if depth := random.IntN(4); depth == 0 {
					c.ProduceBlocks(1 + random.IntN(4))
				} else {
					require.Value(c.Fork(min(depth, ledger.FinalityDepth), ledgerapi.ForkReorder))
				}
				steps[index]()
			}
			damagedName := []string{"archive.json", archive.GenesisStateName, "blocks/000000/index.json", "blocks/000000/000000000000.zst"}[random.IntN(4)]
			archivetest.DamageFile(t, archives[random.IntN(2)].(archive.Directory), damagedName, archivetest.ListDamages()["truncated"])

			directory := createKeyDirectory(t, ledgertest.NewProducerKey())
			options.WatermarkDirectory, options.Archives = t.TempDir(), archives
			require.Value(service.Restore(t.Context(), directory, options))
			restored := require.Value(datadir.Open(directory))
			defer restored.Close()
			for height := range ledger.ComputeFinalHeight(c.getHead().Height) + 1 {
				require.Equal(t, require.Value(c.Client.GetBlock(t.Context(), height)), require.Value(restored.Chain.LoadBlock(height)))
			}
		})
	}
}

func TestRestoreOfALedgerWithoutAnAttachmentNeedsNoDescriptionBesideADirectory(t *testing.T) {
	c := newCopiedLedger(t)
	head := c.ProduceBlocks(6)
	store, backup := c.createArchive(""), c.createBackup()
	manifest := require.Value(datadir.LoadManifest(backup, false))
	manifest.Genesis.HasAttachment = false
	directory := require.Value(datadir.Lock(backup))
	require.NoError(t, errors.Join(directory.WriteManifest(manifest), directory.Close()))
	archivetest.DamageFile(t, store, "archive.json", archivetest.ListDamages()["truncated"])
	require.Equal(t, head, require.Value(restoreLedger(t, service.RestoreOptions{BackupDirectory: backup}, store)))
}

func TestRestoreTakesTheOlderBlocksFromAnArchiveOfAnAbandonedBranch(t *testing.T) {
	c := newCopiedLedger(t)
	c.ProduceBlocks(3)
	resumed := c.createBackup()
	c.ProduceBlocks(12)
	abandoned := c.createArchive("")
	require.NoError(t, c.Close())
	c.Directory = resumed
	require.NoError(t, recoverDirectory(c.Fixture, service.RecoverOptions{Waivers: discardedWatermark}))
	c.RestartServer()
	head := c.ProduceBlocks(6)
	options := service.RestoreOptions{MirrorDirectory: c.createMirror()}
	mirror := require.Value(datadir.Open(options.MirrorDirectory))
	require.NoError(t, errors.Join(mirror.Chain.Prune(4, nil), mirror.Close()))
	_, err := restoreLedger(t, options, abandoned)
	require.ErrorContains(t, err, "--abandon-lost-blocks")
	options.AbandonsLostBlocks = true
	require.Equal(t, head, require.Value(restoreLedger(t, options, abandoned)))
}

func TestRestoreUsesTheBlocksOfADirectoryWithADamagedDescription(t *testing.T) {
	c := newCopiedLedger(t)
	c.ProduceBlocks(6)
	store, head := c.createArchive(""), c.ProduceBlocks(6)
	mirror, backup := c.createMirror(), c.createBackup()
	for name, test := range map[string]struct {
		pattern string
		damage  func([]byte) []byte
	}{
		"truncated manifest": {datadir.ManifestFileName, truncateToHalf},
		"deleted manifest":   {datadir.ManifestFileName, nil},
		"invalid options":    {"chain/OPTIONS-*", func(content []byte) []byte { return append(content, "invalid"...) }},
	} {
		t.Run(name, func(t *testing.T) {
			for _, options := range []service.RestoreOptions{{MirrorDirectory: copyDirectory(t, mirror)}, {BackupDirectory: copyDirectory(t, backup)}} {
				damageFiles(t, filepath.Join(options.MirrorDirectory+options.BackupDirectory, test.pattern), test.damage)
				require.Equal(t, head, require.Value(restoreLedger(t, options, store)))
			}
		})
	}
}

func TestRestoreTakesNoDamagedBackupForAShortOne(t *testing.T) {
	c := newCopiedLedger(t)
	c.ProduceBlocks(6)
	store, head := c.createArchive(""), c.ProduceBlocks(6)
	options := service.RestoreOptions{BackupDirectory: c.createBackup()}
	damageFiles(t, filepath.Join(options.BackupDirectory, "chain", "*.log"), func(content []byte) []byte { return content[:len(content)/2] })
	require.Equal(t, head, require.Value(restoreLedger(t, options, store)))

	// That damage empties the backup of an earlier release.
	require.NoError(t, os.RemoveAll(filepath.Join(options.BackupDirectory, "chain")))
	require.NoError(t, require.Value(datadir.Open(options.BackupDirectory)).Close())
	_, err := restoreLedger(t, options, store)
	require.ErrorContains(t, err, "lost every block")
}

func TestRestoreThatExceedsAQuotaInItsLastStepLeavesNoLedger(t *testing.T) {
	c, directory := newCopiedLedger(t), createKeyDirectory(t, ledgertest.NewProducerKey())
	head := c.ProduceBlocks(6)
	options := service.RestoreOptions{MirrorDirectory: c.createMirror(), WatermarkDirectory: t.TempDir()}
	options.FileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && filepath.Base(filepath.Dir(operation.Path)) == datadir.RaftDirectoryName {
			return syscall.EDQUOT
		}
		return nil
	}))
	_, err := service.Restore(t.Context(), directory, options)
	require.Equal(t, true, errors.Is(err, syscall.EDQUOT))
	options.FileSystem = nil
	require.Equal(t, head, require.Value(service.Restore(t.Context(), copyDirectory(t, directory), options))) // The failed call keeps its lock.
}

func TestRestoreRefusesAMirrorsDamagedAttachmentUntilTheMirrorHasCopiedItAgain(t *testing.T) {
	c := newCopiedLedger(t)
	head, options := c.ProduceBlocks(3), service.RestoreOptions{MirrorDirectory: c.createMirror()}
	path := filepath.Join(options.MirrorDirectory, datadir.AttachmentFileName)
	damageFiles(t, path, flipLastBit)
	_, err := restoreLedger(t, options)
	require.Equal(t, true, errors.Is(err, datadir.ErrDamagedAttachment))
	running := c.StartMirror(options.MirrorDirectory, c.URL)
	waittest.WaitUntil(t, "the mirror has the attachment", func() bool { return string(require.Value(os.ReadFile(path))) == "attached" })
	running.Stop()
	require.Equal(t, head, require.Value(restoreLedger(t, options)))
}

func TestRestoredLedgerThatWasNeverLaunchedResumesWithEmptyReplicas(t *testing.T) {
	for name, indexes := range map[string][]int{"3 replicas": {0, 1, 2}, "4 replicas": {0, 1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			genesis, _ := ledgertest.NewGenesis(1) // Its account has priority, but no signers.
			c := copiedLedger{&servicetest.Fixture{Server: ledgertest.Start(t, genesis, service.InitOptions{ProducerKey: ledgertest.NewProducerKey()}), T: t}, t}
			head, directory := c.ProduceBlocks(3), createKeyDirectory(t, ledgertest.NewProducerKey())
			set := ledgertest.NewReplicaSet(t, directory, len(indexes), service.Config{IsManual: true})
			require.Value(service.Restore(t.Context(), directory, service.RestoreOptions{MirrorDirectory: c.createMirror(), WatermarkDirectory: set.WatermarkDirectories[0]}))
			set.Start(indexes...)
			require.Equal(t, head.Height, require.Value(set.Servers[set.WaitForLeader(indexes...)].Client.GetReplicaStatus(t.Context())).Height)
		})
	}
}
