package archiver_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/archive/archivetest"
	"github.com/kaldera-market/kaldera/internal/archive/snapshots"
	"github.com/kaldera-market/kaldera/internal/ops/archiver/archivertest"
	"github.com/kaldera-market/kaldera/internal/ops/audit"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

// expectRepair checks that Verify names each file of damages, and that it finds nothing after a repair.
func expectRepair(t *testing.T, network *archivertest.Network, store archive.Directory, damages map[string]archivetest.Damage) {
	t.Helper()
	for name, damage := range damages {
		archivetest.DamageFile(t, store, name, damage)
	}
	problems := strings.Join(require.Value(network.NewArchiver(store).Verify(t.Context(), false)).Problems, "\n")
	for name := range damages {
		if !strings.Contains(problems, "file "+name) {
			t.Fatalf("the problems are %q, expected one with %s", problems, name)
		}
	}
	for _, repairs := range []bool{true, false} {
		require.Equal(t, []string{}, require.Value(network.NewArchiver(store).Verify(t.Context(), repairs)).Problems)
	}
}

func TestRepairRestoresTheDescriptionTheIndexAndTheSegmentsThatItHides(t *testing.T) {
	t.Parallel()
	network, store := createArchive(t, 30)
	expected, damages := readFiles(t, store, "."), archivetest.ListDamages()
	flipAfter := func(prefix string) archivetest.Damage {
		return func(content []byte) []byte {
			return archivetest.FlipBit(content, bytes.Index(content, []byte(prefix))+len(prefix))
		}
	}
	earlyPointer := func([]byte) []byte { return []byte(`{"height":0,"last_height":1}`) }
	for _, damaged := range []map[string]archivetest.Damage{
		{"archive.json": flipAfter(`"chain_id":"`)},
		{"archive.json": flipAfter(`"producer_key":"`)},
		{"archive.json": flipAfter(`"attachment_`)},
		{"blocks/latest.json": damages["missing"]},
		{"blocks/latest.json": earlyPointer, firstPage: damages["truncated"]},
		{"blocks/latest.json": earlyPointer, thirdSegment: damages["flipped bit"]},
		{firstPage: damages["truncated"], thirdSegment: damages["missing"]},
	} {
		expectRepair(t, network, store, damaged)
		require.Equal(t, expected, readFiles(t, store, "."))
	}
}

func TestArchiverContinuesEachSeriesOfStatesAfterItsRepair(t *testing.T) {
	t.Parallel()
	network, store := createArchive(t, 50)
	damages := archivetest.ListDamages()
	for _, series := range []archive.Series{snapshots.OpenSeries(store, network.Genesis), audit.OpenStates(store, network.Genesis)} {
		for name, damage := range map[string]string{series.GetPageName(0): "truncated", series.GetLatestName(): "missing", series.GetFileName(40): "flipped bit"} {
			expectRepair(t, network, store, map[string]archivetest.Damage{name: damages[damage]})
			network.Archive(store)
		}
	}
}

func TestVerificationAcceptsAnArchiverBetweenItsWrites(t *testing.T) {
	t.Parallel()
	network, store := createArchive(t, 30)
	blocks := archive.OpenBlocks(store)
	entries := require.Value(blocks.LoadPage(t.Context(), 0))
	require.NoError(t, blocks.SaveLatest(t.Context(), &entries[len(entries)-2]))
	for _, listed := range [][]archive.Entry{entries, entries[:len(entries)-1]} {
		require.NoError(t, blocks.SavePage(t.Context(), 0, listed))
		result := require.Value(network.NewArchiver(store).Verify(t.Context(), false))
		require.Equal(t, []any{[]string{}, entries[len(entries)-1].LastHeight}, []any{result.Problems, result.LastHeight})
	}
}

func TestRepairUnlistsNoStateThatItCannotRead(t *testing.T) {
	t.Parallel()
	network, store := createArchive(t, 30)
	series := snapshots.OpenSeries(store, network.Genesis)
	archivetest.DamageFile(t, store, series.GetFileName(20), archivetest.ListDamages()["missing"])
	require.NoError(t, os.Mkdir(filepath.Join(string(store), series.GetFileName(20)), 0o700))
	expected := readFiles(t, store, ".")
	require.Equal(t, 1, len(require.Value(network.NewArchiver(store).Verify(t.Context(), true)).Problems))
	require.Equal(t, expected, readFiles(t, store, "."))
}
