package pruning_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/ops/archiver"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestVerificationRefusesAnArchiveThatEndsBelowAPrunedBlock(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.pruneLedger()
	info := require.Value(f.Client.GetInfo(t.Context()))
	verifier := require.Value(archiver.New(t.Context(), archiver.Config{
		Ledger: f.Client, Store: f.store, Genesis: &protocol.Genesis{ChainID: info.ChainID, ProducerKey: info.ProducerKey},
	}))
	require.Equal(t, []string{}, require.Value(verifier.Verify(t.Context(), false)).Problems)

	blocks := archive.OpenBlocks(f.store)
	entries := require.Value(blocks.LoadPage(t.Context(), 0))
	require.NoError(t, blocks.SavePage(t.Context(), 0, entries[:len(entries)-1]))
	require.NoError(t, blocks.SaveLatest(t.Context(), &entries[len(entries)-2]))
	require.Equal(t, 2, len(require.Value(verifier.Verify(t.Context(), false)).Problems))
	require.NoError(t, os.Remove(filepath.Join(string(f.store), blocks.GetFileName(archivedEnd-segmentBlocks))))
	require.Equal(t, []string{
		"archive " + f.store.String() + " lacks blocks 900 to 999, which the ledger has pruned; kaldera archive run copies them if another archive has them",
	}, require.Value(verifier.Verify(t.Context(), false)).Problems)
}
