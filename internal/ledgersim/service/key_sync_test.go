package service_test

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/diskspace"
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
