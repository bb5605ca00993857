package service_test

import (
	"net/http"
	"path/filepath"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

func TestBackupThatOverlapsAHandoverHoldsBothKeys(t *testing.T) {
	f, producer := servicetest.NewFixture(t, 2, service.Config{IsManual: true}), ledgertest.NewProducerKey()
	head := f.ProduceBlocks(3)
	slowURL := f.StartFaultyUpstream(map[string]http.HandlerFunc{"GET " + ledgerapi.BackupPath: func(writer http.ResponseWriter, request *http.Request) {
		chain := servicetest.RecordResponse(f.Handler(), request)
		saveNextKey(t, f.Directory)
		require.Value(handOverKey(f, producer, f.Keys[0]))
		f.ProduceBlocks(2)
		waitForRetirement(t, f.Directory)
		require.Value(writer.Write(chain.Body.Bytes()))
	}})
	target := filepath.Join(t.TempDir(), "backup")
	require.Equal(t, head, require.Value(service.Backup(t.Context(), f.Directory, target, require.Value(ledgerhttp.NewClient(slowURL)))))
	require.Equal(t, producer.PublicKey(), require.Value(keyfile.Load(filepath.Join(target, datadir.ProducerKeyFileName))).PublicKey())
	require.Equal(t, nextProducerKey.PublicKey(), require.Value(keyfile.Load(filepath.Join(target, datadir.NextKeyFileName))).PublicKey())
}

func TestBackupSucceedsWhileAHandoverIsNotFinal(t *testing.T) {
	f := servicetest.NewFixture(t, 2, service.Config{IsManual: true})
	f.ProduceBlocks(3)
	saveNextKey(t, f.Directory)
	head, target := require.Value(handOverKey(f, ledgertest.NewProducerKey(), f.Keys[0])), filepath.Join(t.TempDir(), "backup")
	require.Equal(t, head, require.Value(service.Backup(t.Context(), f.Directory, target, f.Client)))
	require.Equal(t, nextProducerKey.PublicKey(), require.Value(keyfile.Load(filepath.Join(target, datadir.NextKeyFileName))).PublicKey())
}
