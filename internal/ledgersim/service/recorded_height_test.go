package service_test

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func truncateToHalf(content []byte) []byte { return content[:len(content)/2] }

func findNewestLog(directory string) string {
	return slices.Max(require.Value(filepath.Glob(filepath.Join(directory, datadir.ChainDirectoryName, "*.log"))))
}

func getHeightPath(directory string) string {
	return filepath.Join(directory, datadir.ChainDirectoryName, store.HeightFileName)
}

func TestRestoreFailsForEachDamageOfAMirrorsLog(t *testing.T) {
	c := newCopiedLedger(t)
	c.ProduceBlocks(5)
	mirror := c.createMirror()
	head := c.ProduceBlocks(15)
	running := c.StartMirror(mirror, c.URL) // The start moves the first blocks into a table.
	running.WaitForBlock(head.Height)
	running.Stop()
	backup := c.createBackup()
	for name, damage := range map[string]func([]byte) []byte{
		"truncated":  truncateToHalf,
		"zeroed end": func(content []byte) []byte { return append(content[:len(content)-512], make([]byte, 512)...) },
		"flipped bit": func(content []byte) []byte {
			return slices.Concat(flipLastBit(bytes.Clone(content[:100])), content[100:])
		},
		"deleted": nil,
	} {
		t.Run(name, func(t *testing.T) {
			options := service.RestoreOptions{MirrorDirectory: t.TempDir()}
			require.NoError(t, os.CopyFS(options.MirrorDirectory, os.DirFS(mirror)))
			if path := findNewestLog(options.MirrorDirectory); damage == nil {
				require.NoError(t, os.Remove(path))
			} else {
				damageFiles(t, path, damage)
			}
			_, err := restoreLedger(t, options)
			require.ErrorContains(t, err, "it has stored block 20")
			require.NoError(t, require.Value(datadir.Open(options.MirrorDirectory)).Close()) // A start deletes the damaged log.
			_, err = restoreLedger(t, options)
			require.ErrorContains(t, err, "it has stored block 20")
			options.BackupDirectory = backup
			require.Equal(t, head, require.Value(restoreLedger(t, options)))
		})
	}
}

func TestRestoreFailsForALogThatHasLostAForkAndLaterBlocks(t *testing.T) {
	c := newCopiedLedger(t)
	c.ProduceBlocks(6)
	options := service.RestoreOptions{MirrorDirectory: c.createMirror()}
	require.Value(c.Fork(2, ledgerapi.ForkReorder))
	options.BackupDirectory = c.createBackup()
	running := c.StartMirror(options.MirrorDirectory, c.URL)
	running.WaitForBlock(c.ProduceBlocks(13).Height)
	running.Stop()
	require.NoError(t, os.Remove(findNewestLog(options.MirrorDirectory)))
	_, err := restoreLedger(t, options)
	require.ErrorContains(t, err, "it has stored block 20")
}

func TestRestoreNeedsALastHeightIfTheRecordedHeightIsDamaged(t *testing.T) {
	c := newCopiedLedger(t)
	head, options := c.ProduceBlocks(6), service.RestoreOptions{MirrorDirectory: c.createMirror()}
	damageFiles(t, getHeightPath(options.MirrorDirectory), flipLastBit)
	_, err := restoreLedger(t, options)
	require.ErrorContains(t, err, "--last-height 6")
	options.LastHeight = &head.Height
	require.Equal(t, head, require.Value(restoreLedger(t, options)))
}

func TestRestoreOfAKilledMirrorNeedsALastHeightOnlyWithoutARecordedHeight(t *testing.T) {
	c := newCopiedLedger(t)
	head := c.ProduceBlocks(20)
	var output strings.Builder
	options := service.RestoreOptions{MirrorDirectory: c.createMirror(), Logger: slog.New(slog.NewTextHandler(&output, nil))}
	// A kill leaves the log without its trailer.
	damageFiles(t, findNewestLog(options.MirrorDirectory), func(content []byte) []byte { return content[:len(content)-11] })
	require.Equal(t, head, require.Value(restoreLedger(t, options)))
	require.Equal(t, "", output.String())
	require.NoError(t, os.Remove(getHeightPath(options.MirrorDirectory)))
	_, err := restoreLedger(t, options)
	require.ErrorContains(t, err, "--last-height 20")
	options.LastHeight = &head.Height
	require.Equal(t, head, require.Value(restoreLedger(t, options)))
	if expected := "last_height=20 restored_height=20"; !strings.Contains(output.String(), expected) {
		t.Errorf("the output is %q, expected %q", output.String(), expected)
	}
}

func TestRestoreFailsForTheTruncatedLogOfAnEarlierRelease(t *testing.T) {
	c := newCopiedLedger(t)
	c.ProduceBlocks(6)
	archived := c.createArchive("")
	c.ProduceBlocks(60)
	options := service.RestoreOptions{MirrorDirectory: c.createMirror()}
	require.NoError(t, os.Remove(getHeightPath(options.MirrorDirectory)))
	damageFiles(t, findNewestLog(options.MirrorDirectory), truncateToHalf)
	_, err := restoreLedger(t, options, archived)
	require.ErrorContains(t, err, "--last-height")
}

func TestRestoreFailsForADamagedRecordThatAnEarlierReleaseHasWritten(t *testing.T) {
	for name, isDowngraded := range map[string]bool{"no record": false, "the record of an earlier run": true} {
		t.Run(name, func(t *testing.T) {
			c := newCopiedLedger(t)
			c.ProduceBlocks(5)
			var output strings.Builder
			options := service.RestoreOptions{MirrorDirectory: c.createMirror(), Logger: slog.New(slog.NewTextHandler(&output, nil))}
			path := getHeightPath(options.MirrorDirectory)
			earlierRecord, head := require.Value(os.ReadFile(path)), c.ProduceBlocks(15)
			running := c.StartMirror(options.MirrorDirectory, c.URL)
			running.WaitForBlock(head.Height)
			running.Stop()
			require.NoError(t, os.Remove(path))
			if isDowngraded {
				require.NoError(t, os.WriteFile(path, earlierRecord, 0o600))
			}
			require.Equal(t, head, require.Value(restoreLedger(t, options)))
			require.Equal(t, true, strings.Contains(output.String(), "last_height=20 restored_height=20"))
			damageFiles(t, findNewestLog(options.MirrorDirectory), func(content []byte) []byte {
				content[len(content)-100] ^= 1
				return content
			})
			_, err := restoreLedger(t, options)
			require.ErrorContains(t, err, "its log is damaged after")
			options.BackupDirectory, options.LastHeight = c.createBackup(), &head.Height
			require.Equal(t, head, require.Value(restoreLedger(t, options)))
		})
	}
}

func TestRecoveryRefusesAChainThatEndsBelowItsRecordedHeight(t *testing.T) {
	c := newCopiedLedger(t)
	c.RestartServer()
	c.ProduceBlocks(20)
	require.NoError(t, c.Close())
	damageFiles(t, findNewestLog(c.Directory), truncateToHalf)
	c.Config.WatermarkDirectory = t.TempDir()
	require.NoError(t, recoverDirectory(c.Fixture, service.RecoverOptions{})) // raft/ has the blocks.
	require.NoError(t, os.RemoveAll(filepath.Join(c.Directory, datadir.RaftDirectoryName)))
	c.Config.WatermarkDirectory = t.TempDir()
	require.ErrorContains(t, recoverDirectory(c.Fixture, service.RecoverOptions{}), "it has stored block 20")
	require.NoError(t, recoverDirectory(c.Fixture, service.RecoverOptions{Waivers: abandonment}))
	require.NoError(t, recoverDirectory(c.Fixture, service.RecoverOptions{}))
}
