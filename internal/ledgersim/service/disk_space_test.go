package service_test

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/internal/ledgersim/diskspace"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/mirror"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
)

// limitedDisk reports freeBytes. While that is 0, each write stores half of its bytes and fails.
type limitedDisk struct {
	vfs.FS
	freeBytes atomic.Uint64
}

func (d *limitedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.freeBytes.Load(), TotalBytes: 4000}, nil
}

func (d *limitedDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	created, err := d.FS.Create(name, category)
	return limitedFile{created, d}, err
}

type limitedFile struct {
	vfs.File
	disk *limitedDisk
}

func (f limitedFile) Write(content []byte) (int, error) {
	if f.disk.freeBytes.Load() > 0 {
		return f.File.Write(content)
	}
	count, err := f.File.Write(content[:len(content)/2])
	return count, errors.Join(err, syscall.ENOSPC)
}

func waitForSample(t *testing.T, server *ledgertest.Server, sample string) {
	waittest.WaitUntil(t, sample, func() bool { return strings.Contains(fetchMetrics(t, server), sample+"\n") })
}

func TestLedgerRestrictsThenWaitsThenContinuesAsItsDiskFillsAndEmpties(t *testing.T) {
	disk := &limitedDisk{FS: vfs.Default}
	disk.freeBytes.Store(2000)
	f := servicetest.NewFixture(t, 3, service.Config{FileSystem: diskspace.NewFileSystem(disk, slog.New(slog.DiscardHandler))})
	t.Cleanup(func() { disk.freeBytes.Store(2000) })
	transfer, payout := ledgertest.SignOperations(f.Keys[2], 0, 0, ledgertest.NewTransfers(1, servicetest.Recipient, 1)), f.SignPayments(1)[0]

	disk.freeBytes.Store(999)
	waitForSample(t, f.Server, "kaldera_replica_restricted 1")
	require.Equal(t, ledger.SubmitLedgerFull, require.Value(f.Client.SubmitTransactions(t.Context(), transfer))[0].Code)
	f.SubmitTransactions(f.Client, payout)

	disk.freeBytes.Store(0)
	stepErr := make(chan error)
	go func() {
		_, err := f.Step()
		stepErr <- err
	}()
	waitForSample(t, f.Server, "kaldera_replica_disk_full 1")
	disk.freeBytes.Store(1100)
	require.NoError(t, <-stepErr)
	waitForSample(t, f.Server, "kaldera_replica_disk_free_bytes 1100")
	waitForSample(t, f.Server, "kaldera_replica_disk_low 1")

	disk.freeBytes.Store(2000)
	waitForSample(t, f.Server, "kaldera_replica_restricted 0")
	f.SubmitTransactions(f.Client, transfer)
	f.ProduceBlocks(1)
	f.RestartServer()
	require.Equal(t, 2, require.Value(f.Client.GetAccount(t.Context(), servicetest.Recipient)).Balances[ledgertest.Coin])
}

func TestMirrorWithAFullDiskEndsItsStreamsAndContinuesOnceItHasSpace(t *testing.T) {
	f, disk := servicetest.NewFixture(t, 3, service.Config{}), &limitedDisk{FS: vfs.Default}
	disk.freeBytes.Store(2000)
	running := f.StartMirrorWithConfig(t.TempDir(), mirror.Config{
		UpstreamURLs: []string{f.URL}, SilenceTimeout: servicetest.HangTimeout, FileSystem: diskspace.NewFileSystem(disk, slog.New(slog.DiscardHandler)),
	})
	t.Cleanup(func() { disk.freeBytes.Store(2000) })
	getResponse := func(request string) *httptest.ResponseRecorder {
		return servicetest.RecordResponse(running.Mirror.Handler(), servicetest.NewLocalRequest(request, ""))
	}
	f.ProduceBlocks(1)
	running.WaitForBlock(1)
	waittest.WaitUntil(t, "block 1 is stored", func() bool { return running.RequestFirstBlock() == http.StatusOK })
	require.Equal(t, true, strings.Contains(getResponse("GET /metrics").Body.String(), "kaldera_mirror_disk_free_ratio 0.5\n"))

	disk.freeBytes.Store(0)
	f.ProduceBlocks(3)
	ctx, cancel := context.WithTimeout(t.Context(), servicetest.HangTimeout)
	defer cancel()
	waittest.WaitUntil(t, "the mirror refuses its subscribers", func() bool {
		err := running.Client.FollowBlocks(ctx, 1, func(ledger.BlockUpdate) error { return nil })
		require.NoError(t, ctx.Err())
		return strings.Contains(err.Error(), "disk is full")
	})
	disk.freeBytes.Store(2000)
	running.WaitForBlock(4)
}
