package archiver_test

import (
	"bytes"
	"context"
	"encoding/json"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/archive/archivetest"
	"github.com/kaldera-market/kaldera/internal/archive/snapshots"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ops/archiver/archivertest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	// Block 0 is a segment of its own, because its time is long ago.
	thirdSegment = "blocks/000000/000000000007.zst"
	firstPage    = "blocks/000000/index.json"
)

func createArchive(t *testing.T, blockCount int) (*archivertest.Network, archive.Directory) {
	network, store := archivertest.NewNetwork(t, service.Config{}), archive.Directory(t.TempDir())
	network.ProduceBlocks(blockCount)
	network.Archive(store)
	return network, store
}

// readFiles returns the files whose names start with prefix.
func readFiles(t *testing.T, store archive.Directory, prefix string) map[string][]byte {
	files, root := map[string][]byte{}, os.DirFS(string(store))
	require.NoError(t, fs.WalkDir(root, prefix, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[name], err = fs.ReadFile(root, name)
		}
		return err
	}))
	return files
}

func TestRestartedArchiverWritesTheSameFilesAndNoOrphan(t *testing.T) {
	t.Parallel()
	network, resumed := createArchive(t, 33)
	// The head is an orphan while this archiver runs.
	require.Value(network.Fork(2, ledgerapi.ForkReorder))
	for height := uint64(32); height <= 34; height++ {
		require.Value(network.Chain.Apply(require.Value(network.Client.GetBlock(t.Context(), height))))
	}
	network.ProduceBlocks(40)
	uninterrupted := archive.Directory(t.TempDir())
	network.Archive(resumed)
	network.Archive(uninterrupted)
	for _, prefix := range []string{"blocks", "snapshots"} {
		require.Equal(t, readFiles(t, uninterrupted, prefix), readFiles(t, resumed, prefix))
	}
	result := require.Value(network.NewArchiver(resumed).Verify(t.Context(), false))
	require.Equal(t, []any{[]string{}, 4}, []any{result.Problems, result.SnapshotCount})
}

func TestArchiverOverwritesNothingOfAnotherLedger(t *testing.T) {
	t.Parallel()
	_, store := createArchive(t, 30)
	other, expected := archivertest.NewNetwork(t, service.Config{}), readFiles(t, store, ".")
	require.Value(other.Step())
	require.Value(other.Chain.Apply(require.Value(other.Client.GetBlock(t.Context(), 1))))
	other.ProduceBlocks(40)
	ctx, cancel := context.WithCancel(t.Context())
	running, stopped := other.NewArchiver(store), make(chan struct{})
	go func() {
		defer close(stopped)
		running.Run(ctx)
	}()
	waittest.WaitUntil(t, "the archiver reports a failure", func() bool { return isSeriesFailing(running, "blocks") })
	cancel()
	<-stopped
	require.Equal(t, expected, readFiles(t, store, "."))
}

func TestVerificationNamesAndRepairsEachDamagedFile(t *testing.T) {
	t.Parallel()
	network, store := createArchive(t, 30)
	expected, damages := readFiles(t, store, "."), archivetest.ListDamages()
	checkFile := func(name string, damage archivetest.Damage) {
		t.Helper()
		archivetest.DamageFile(t, store, name, damage)
		problems := require.Value(network.NewArchiver(store).Verify(t.Context(), false)).Problems
		if len(problems) != 1 || !strings.Contains(problems[0], "file "+name) {
			t.Fatalf("the problems are %q, expected one with %s", problems, name)
		}
		result := require.Value(network.NewArchiver(store).Verify(t.Context(), true))
		require.Equal(t, [][]string{{}, problems}, [][]string{result.Problems, result.Repaired})
		require.Equal(t, expected, readFiles(t, store, "."))
	}
	for _, damage := range damages {
		checkFile(thirdSegment, damage)
	}
	for _, name := range []string{firstPage, archive.GenesisStateName, archive.AttachmentName} {
		checkFile(name, damages["missing"])
		checkFile(name, damages["truncated"])
	}
	checkFile(firstPage, func([]byte) []byte { return []byte("[]") })
}

func TestInvalidSnapshotIsRefusedByNameAndAnEarlierOneIsUsed(t *testing.T) {
	t.Parallel()
	network, store := createArchive(t, 50)
	series, damages := snapshots.OpenSeries(store, network.Genesis), archivetest.ListDamages()
	name, log := series.GetFileName(40), new(bytes.Buffer)
	finder := snapshots.Finder{
		Stores: []archive.Store{store}, Genesis: network.Genesis, GetHeads: network.Client.GetHeads, Logger: slog.New(slog.NewTextHandler(log, nil)),
	}
	findHeight := func(query snapshots.Query) uint64 { return finder.FindNewest(t.Context(), query).Chain.Head().Height }
	newest := snapshots.Query{HeightMax: math.MaxUint64, TimestampMsMax: math.MaxUint64, CertifyingHeightMax: math.MaxUint64}
	require.Equal(t, uint64(40), findHeight(newest))
	require.Equal(t, uint64(20), findHeight(snapshots.Query{HeightMax: 50, TimestampMsMax: network.GetTimestampMs(40) - 1, CertifyingHeightMax: 50}))
	require.Equal(t, uint64(20), findHeight(snapshots.Query{HeightMax: 50, TimestampMsMax: math.MaxUint64, CertifyingHeightMax: 41}))

	damages["false height"] = func([]byte) []byte { return readFiles(t, store, "snapshots")[series.GetFileName(20)] }
	damages["false state"] = archivetest.Falsify(func(content []byte) []byte { return archivetest.FlipBit(content, len(content)-40) })
	// The state of another block has a consistent checkpoint and header, but no certificate.
	damages["false certificate"] = archivetest.Falsify(func(content []byte) []byte {
		earlier := require.Value(series.LoadFile(t.Context(), 20, archive.FileBytesMax))
		findCertificate := regexp.MustCompile(`\{"block".*?"\]\}`).Find
		require.Equal(t, len(findCertificate(content)), len(findCertificate(earlier)))
		return bytes.Replace(content, findCertificate(content), findCertificate(earlier), 1)
	})
	// The holder of a retired producer key can sign such a block for any state.
	damages["certificate outside the chain"] = archivetest.Falsify(func([]byte) []byte {
		file := *require.Value(snapshots.Load(t.Context(), series, network.Genesis, require.Value(series.LoadLatest(t.Context())), network.Client.GetHeads)).File
		file.Certificate = forgeCertificate(t, network.Genesis.ChainID, file.Certificate)
		return file.Encode()
	})
	for damageName, damage := range damages {
		log.Reset()
		restore := archivetest.DamageFile(t, store, name, damage)
		if height := findHeight(newest); height != 20 || !strings.Contains(log.String(), name) {
			t.Errorf("damage %q: the snapshot has height %d, expected 20 and a refusal of %s in %q", damageName, height, name, log)
		}
		restore()
	}
	// An index that understates a snapshot's time would make a statement start inside its period.
	entries := require.Value(series.LoadPage(t.Context(), 0))
	entries[len(entries)-1].TimestampMs -= 5000
	require.NoError(t, series.SavePage(t.Context(), 0, entries))
	require.Equal(t, uint64(20), findHeight(snapshots.Query{HeightMax: 50, TimestampMsMax: network.GetTimestampMs(39), CertifyingHeightMax: 50}))
}

// forgeCertificate returns a certificate with the transactions of encoded, in signed blocks that the ledger has not produced.
func forgeCertificate(t *testing.T, chainID ledger.ChainID, encoded []byte) []byte {
	var certificate api.Certificate
	require.NoError(t, json.Unmarshal(encoded, &certificate))
	block := require.Value(ledger.DecodeBlock(certificate.Block))
	block.Parent = ledger.Hash{1}
	certificate.Block = block.Sign(chainID, ledgertest.NewProducerKey())
	for index := range certificate.Descendants {
		block.Parent, block.Height = block.ComputeHash(chainID), block.Height+1
		block.Sign(chainID, ledgertest.NewProducerKey())
		certificate.Descendants[index] = block.EncodeHeader()
	}
	return require.Value(json.Marshal(certificate))
}
