package headstore_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/kaldera-market/kaldera/internal/controller/resumption"
	"github.com/kaldera-market/kaldera/internal/node/headstore"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

var producerKey = ledger.NewPrivateKey(ledger.Seed{1})

func newFile(t testing.TB) headstore.File {
	return headstore.File{DataDirectory: t.TempDir(), ChainID: "test", ProducerKey: producerKey.PublicKey()}
}

// runNode saves the heads of a chain of blockCount blocks, and stops before the first periodic save.
func runNode(t *testing.T, file headstore.File, blockCount uint64) (heads resumption.Heads) {
	var block ledger.Block
	for range blockCount {
		block.Header = ledger.Header{Height: block.Height + 1, Parent: block.ComputeHash(file.ChainID)}
		block.Sign(file.ChainID, producerKey)
		heads = heads.Extend(file.ChainID, &block)
	}
	synctest.Test(t, func(t *testing.T) {
		go file.Run(t.Context(), func() resumption.Heads { return heads }, slog.New(slog.DiscardHandler))
	})
	return heads
}

func TestFileKeepsTheHighestHeadsOfAnyRun(t *testing.T) {
	file := newFile(t)
	require.Equal(t, 0, len(file.Load().Headers))
	highest := runNode(t, file, 5)
	runNode(t, file, 4)
	require.Equal(t, highest.Headers, file.Load().Headers)
	require.Equal(t, runNode(t, file, 6).Headers, file.Load().Headers)
	file.ChainID = "other"
	require.Equal(t, 0, len(file.Load().Headers))
}

func FuzzLoad(f *testing.F) {
	f.Add([]byte(`{"headers":["AQI="]}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		file := newFile(t)
		require.NoError(t, os.WriteFile(filepath.Join(file.DataDirectory, "ledger-heads.json"), content, 0o600))
		if len(file.Load().Headers) > 0 {
			t.Error("a file without the producer's signature was loaded")
		}
	})
}
