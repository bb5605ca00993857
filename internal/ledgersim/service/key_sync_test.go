package service_test

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/diskspace"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestReplicaSyncsTheKeyFilesThatAnOperatorHasCopied(t *testing.T) {
	var operations sync.Map
	disk := vfs.WithLogging(vfs.Default, func(format string, arguments ...any) { operations.Store(fmt.Sprintf(format, arguments...), true) })
	f := servicetest.NewFixture(t, 2, service.Config{FileSystem: diskspace.NewFileSystem(disk, slog.New(slog.DiscardHandler))})
	require.NoError(t, keyfile.Save(filepath.Join(f.Directory, datadir.NextKeyFileName), ledger.NewPrivateKey(ledger.Seed{9})))
	f.RestartServer()
	for _, name := range []string{datadir.ProducerKeyFileName, datadir.NextKeyFileName} {
		if _, isSynced := operations.Load("sync: " + filepath.Join(f.Directory, name)); !isSynced {
			t.Errorf("%s was not synced", name)
		}
	}
}

func TestEmptyNextKeyPreventsOnlyTheStartOfAChainThatNeedsIt(t *testing.T) {
	f := servicetest.NewFixture(t, 2, service.Config{IsManual: true})
	path := filepath.Join(f.Directory, datadir.NextKeyFileName)
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	f.RestartServer()
	f.ProduceBlocks(3)
	_, err := handOverKey(f, ledgertest.NewProducerKey(), f.Keys[0])
	require.ErrorContains(t, err, "the next producer key is unusable")

	require.NoError(t, os.Remove(path))
	saveNextKey(t, f.Directory)
	require.Value(handOverKey(f, ledgertest.NewProducerKey(), f.Keys[0]))
	require.NoError(t, f.Close())
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	_, err = service.Open(t.Context(), f.Directory, service.Config{IsManual: true, WatermarkDirectory: ledgertest.GetWatermarkDirectory(f.Directory)})
	require.ErrorContains(t, err, "expected "+nextProducerKey.PublicKey().String())
}
