package pruning_test

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/archive/archivetest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/feed"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/mirror"
	"github.com/kaldera-market/kaldera/internal/ledgersim/pruning"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

// secondSegment holds blocks 100 to 199.
const secondSegment = "blocks/000000/000000000100.zst"

// listDamages adds the false segments that are well-formed.
func (f *fixture) listDamages() map[string]archivetest.Damage {
	damages, chainID := archivetest.ListDamages(), require.Value(f.Client.GetInfo(f.T.Context())).ChainID
	replaceLast := func(last ...[]byte) archivetest.Damage {
		return archivetest.Falsify(func([]byte) []byte { return archive.EncodeSegment(slices.Concat(f.blocks[100:199], last)) })
	}
	orphan := require.Value(ledger.DecodeBlock(f.blocks[199]))
	orphan.Branch++
	damages["false orphan"] = replaceLast(orphan.Sign(chainID, ledgertest.NewProducerKey()))
	damages["false signature"] = replaceLast(archivetest.FlipBit(f.blocks[199], len(ledger.TrimSignedHeader(f.blocks[199]))-1))
	damages["false length"] = replaceLast()
	damages["false heights"] = archivetest.Falsify(func([]byte) []byte { return archive.EncodeSegment(f.blocks[200:300]) })
	return damages
}

func TestNoBlockIsPrunedWithoutAnIntactCopyInEveryArchive(t *testing.T) {
	t.Parallel()
	f, intact := newFixture(t), archive.Directory(t.TempDir())
	archiveBlocks(t, f.Client, intact)
	damages := f.listDamages()
	require.NoError(t, f.Close())
	directory := require.Value(datadir.Open(f.Directory))
	defer directory.Close()
	genesis := require.Value(directory.LoadGenesis(false))
	pruneBlocks := func(config pruning.Config, expectedFirstHeight uint64) error {
		t.Helper()
		blocks := require.Value(feed.Load(directory.Chain, genesis.ChainID))
		err := pruning.New(t.Context(), config, directory, genesis, blocks, slog.New(slog.DiscardHandler)).PruneBlocks(t.Context())
		require.Equal(t, expectedFirstHeight, directory.Chain.GetFirstHeight())
		return err
	}
	require.NoError(t, pruneBlocks(pruning.Config{Archives: []archive.Store{f.store}, Retention: time.Hour}, 0))
	for _, name := range []string{"archive.json", archive.AttachmentName, archive.GenesisStateName, "blocks/latest.json", "blocks/000000/index.json"} {
		for _, damage := range []string{"missing", "truncated"} {
			restore := archivetest.DamageFile(t, f.store, name, damages[damage])
			require.ErrorContains(t, pruneBlocks(newConfig(intact, f.store), 0), "file "+name)
			restore()
		}
	}
	for _, damage := range damages {
		restore := archivetest.DamageFile(t, f.store, secondSegment, damage)
		require.ErrorContains(t, pruneBlocks(newConfig(f.store, intact), 100), "file "+secondSegment)
		restore()
	}
	// An index that claims more blocks than the archive has prunes none of them.
	archivetest.DamageFile(t, f.store, "blocks/latest.json", func([]byte) []byte { return []byte(`{"height":1000,"last_height":1020}`) })
	require.ErrorContains(t, pruneBlocks(newConfig(f.store), archivedEnd), "lists no segment with block 1000")
}

func TestPrunedLedgerServesEveryBlockOrNamesTheFile(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	heads := f.FetchHeads(197, 198, 199)
	f.pruneLedger()
	for name, damage := range f.listDamages() {
		restore := archivetest.DamageFile(t, f.store, secondSegment, damage)
		_, blockErr := f.Client.GetBlock(t.Context(), 199)
		streamErr := f.Client.FollowBlocks(t.Context(), 199, func(ledger.BlockUpdate) error { return errors.New("served despite damage " + name) })
		for _, err := range []error{blockErr, streamErr} {
			servicetest.ExpectStatusCode(t, err, http.StatusServiceUnavailable)
			require.ErrorContains(t, err, secondSegment)
		}
		require.Equal(t, heads, require.Value(f.Client.GetHeads(t.Context(), 199)))
		restore()
	}
	require.Equal(t, f.blocks, readBlocks(t, f.Client, archivedEnd-1))

	forwarded := archive.NewLedgerStore(f.URL)
	require.Equal(t, f.blocks[100:200], require.Value(archive.FindSegment(t.Context(), forwarded, require.Value(f.Client.GetInfo(t.Context())).ChainID, 150)).Blocks)
	require.NoError(t, f.store.Save(t.Context(), "private", []byte("secret")))
	_, err := archive.LoadFile(t.Context(), forwarded, "private", 100)
	require.Equal(t, true, errors.Is(err, fs.ErrNotExist))

	f.Config.Pruning = pruning.Config{}
	f.RestartServer()
	_, err = f.Client.GetBlock(t.Context(), 1)
	require.ErrorContains(t, err, "runs without --archive")
}

func TestExpiredTransactionIsNeverReportedAsAbsent(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.pruneLedger()
	require.NoError(t, f.Close())
	require.NoError(t, os.RemoveAll(filepath.Join(f.Directory, datadir.IndexDirectoryName)))
	f.RestartServer()
	expectUnknown := func(signed *ledger.SignedTransaction, searchedFrom uint64) {
		t.Helper()
		expected := ledgerapi.TransactionStatus{ID: signed.ComputeID(), State: ledgerapi.StateUnknown, SearchedFrom: searchedFrom}
		require.Equal(t, expected, require.Value(f.Client.GetTransactionStatus(ledgerapi.WithTransaction(t.Context(), &signed.Transaction), expected.ID)))
	}
	expectUnknown(f.payments[0], archivedEnd)
	expectUnknown(f.payments[3], 0)
	f.SubmitTransactions(f.Client, f.payments[3])
	head := f.ProduceBlocks(1)
	f.ExpectStatus(f.payments[3], ledgerapi.StateIncluded, head.Height)
	expectUnknown(ledgertest.SignOperations(f.Keys[0], 0, 3, ledgertest.NewData("conflict")), 0)
	page := require.Value(f.Client.ListTransfers(t.Context(), servicetest.Recipient, "", 0))
	require.Equal(t, [...]uint64{1, archivedEnd}, [...]uint64{uint64(len(page.Transfers)), page.SearchedFrom})
	require.Equal(t, uint64(1), require.Value(f.Client.GetAccountAt(t.Context(), f.Keys[0].Address(), 1)).Sequences[0])
}

func TestReplicasAndMirrorsJoinAndReturnAfterTheirNextBlockIsPruned(t *testing.T) {
	t.Parallel()
	directory, returningDirectory, store := t.TempDir(), t.TempDir(), archive.Directory(t.TempDir())
	genesis, _ := ledgertest.NewGenesis(3)
	require.NoError(t, service.Init(directory, genesis, service.InitOptions{ProducerKey: ledgertest.NewProducerKey(), Attachment: []byte("attached")}))
	replicas := ledgertest.NewReplicaSet(t, directory, 3, service.Config{IsManual: true, Pruning: newConfig(store)})
	replicas.Start(0, 1, 2)
	leaderIndex := replicas.WaitForLeader(0, 1, 2)
	leader, followerIndex, stoppedIndex := replicas.Servers[leaderIndex], (leaderIndex+1)%3, (leaderIndex+2)%3
	replicas.Stop(stoppedIndex)
	require.NoError(t, require.Value(mirror.Open(t.Context(), returningDirectory, mirror.Config{UpstreamURLs: []string{leader.URL}})).Close())
	produceBlocks(t, leader.Producer, leader.Client, snapshotBlocks)
	blocks := archiveBlocks(t, leader.Client, store)
	waitForFirstHeight(t, leader.Handler(), archivedEnd)
	waitForFirstHeight(t, replicas.Servers[followerIndex].Handler(), archivedEnd)

	for _, replaceDisk := range []func(int){func(int) {}, replicas.ReplaceDisk} {
		replaceDisk(stoppedIndex)
		replicas.Start(stoppedIndex)
		replicas.WaitForLeader(0, 1, 2)
		waitForFirstHeight(t, replicas.Servers[stoppedIndex].Handler(), archivedEnd)
		require.Equal(t, blocks, readBlocks(t, replicas.Servers[stoppedIndex].Client, archivedEnd-1))
		require.Value(replicas.Servers[stoppedIndex].Client.GetGenesisState(t.Context()))
		replicas.Stop(stoppedIndex)
	}
	for _, directory := range []string{returningDirectory, t.TempDir()} {
		client, _ := startMirror(t, directory, leader.URL, store, snapshotBlocks)
		require.Equal(t, blocks, readBlocks(t, client, archivedEnd-1))
	}
}

// startMirror returns once the mirror has headHeight and every header, and has pruned the archived blocks.
func startMirror(t *testing.T, directory, upstreamURL string, store archive.Store, headHeight uint64) (_ *ledgerhttp.Client, stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	running := require.Value(mirror.Open(ctx, directory, mirror.Config{UpstreamURLs: []string{upstreamURL}, Pruning: newConfig(store)}))
	server, runErrors := httptest.NewServer(running.Handler()), make(chan error, 1)
	go func() { runErrors <- running.Run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(t, errors.Join(<-runErrors, running.Close()))
		server.Close()
	})
	t.Cleanup(stop)
	client := require.Value(ledgerhttp.NewClient(server.URL))
	waittest.WaitUntil(t, "the mirror serves its first and its last block", func() bool {
		_, firstErr := client.GetBlock(ctx, 1)
		_, lastErr := client.GetBlock(ctx, headHeight)
		return firstErr == nil && lastErr == nil
	})
	waitForFirstHeight(t, running.Handler(), archivedEnd)
	return client, stop
}

func TestNewMirrorDownloadsNoArchivedBlock(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	var firstHeightMin atomic.Uint64
	upstreamURL := f.StartFaultyUpstream(map[string]http.HandlerFunc{"GET /v1/blocks": func(writer http.ResponseWriter, request *http.Request) {
		firstHeightMin.CompareAndSwap(0, 1+require.Value(strconv.ParseUint(request.URL.Query().Get("from"), 10, 64)))
		f.Handler().ServeHTTP(writer, request)
	}})
	startMirror(t, t.TempDir(), upstreamURL, f.store, snapshotBlocks)
	require.Equal(t, uint64(archivedEnd-ledger.FinalityDepth), firstHeightMin.Load())
}

func TestArchiveMirrorAndOnlineBackupEachRestoreTheLedger(t *testing.T) {
	t.Parallel()
	f, mirrorDirectory, backupDirectory := newFixture(t), t.TempDir(), filepath.Join(t.TempDir(), "backup")
	f.pruneLedger()
	head := require.Value(f.Client.GetInfo(t.Context())).Head
	_, stopMirror := startMirror(t, mirrorDirectory, f.URL, f.store, head.Height)
	stopMirror()
	expectedAccount := require.Value(f.Client.GetAccount(t.Context(), servicetest.Recipient)).Balances
	expectLedger := func(directory string) {
		t.Helper()
		watermarks := t.TempDir()
		require.Value(service.Recover(directory, service.RecoverOptions{WatermarkDirectory: watermarks, Waivers: consensus.Waivers{Reports: true}}))
		restored := ledgertest.Open(t, directory, service.Config{IsManual: true, Pruning: newConfig(f.store), WatermarkDirectory: watermarks})
		waittest.WaitUntil(t, "the ledger serves", func() bool { return require.Value(restored.Client.GetReplicaStatus(t.Context())).IsServing })
		require.Equal(t, expectedAccount, require.Value(restored.Client.GetAccount(t.Context(), servicetest.Recipient)).Balances)
		require.Equal(t, []byte("attached"), require.Value(restored.Client.GetAttachment(t.Context())))
		require.Equal(t, f.blocks, readBlocks(t, restored.Client, archivedEnd-1))
		require.Value(restored.Step())
	}
	require.Equal(t, head, require.Value(service.Backup(t.Context(), f.Directory, backupDirectory, f.Client)))
	_, err := service.Backup(t.Context(), f.Directory, backupDirectory, f.Client)
	require.ErrorContains(t, err, "exists")
	servicetest.ExpectStatusCode(t, f.Client.DownloadChain(t.Context(), require.Value(f.Client.GetInfo(t.Context())).ChainID, f.Keys[0], nil), http.StatusForbidden)
	expectLedger(backupDirectory)

	restore := func(options service.RestoreOptions) (string, ledger.BlockRef, error) {
		directory := t.TempDir()
		require.NoError(t, keyfile.Save(filepath.Join(directory, datadir.ProducerKeyFileName), ledgertest.NewProducerKey()))
		options.WatermarkDirectory, options.Retention = t.TempDir(), time.Second
		restoredHead, err := service.Restore(t.Context(), directory, options)
		return directory, restoredHead, err
	}
	_, _, err = restore(service.RestoreOptions{MirrorDirectory: mirrorDirectory})
	require.ErrorContains(t, err, "add --archive")
	for expectedHeight, mirrorPath := range map[uint64]string{archivedEnd - 1: "", head.Height: mirrorDirectory} {
		directory, restoredHead, err := restore(service.RestoreOptions{MirrorDirectory: mirrorPath, Archives: []archive.Store{f.store}})
		require.NoError(t, err)
		require.Equal(t, expectedHeight, restoredHead.Height)
		expectLedger(directory)
	}
	for _, damage := range f.listDamages() {
		undo := archivetest.DamageFile(t, f.store, secondSegment, damage)
		_, _, err := restore(service.RestoreOptions{Archives: []archive.Store{f.store}})
		require.ErrorContains(t, err, secondSegment)
		undo()
	}
	for _, name := range []string{"missing", "truncated"} {
		archivetest.DamageFile(t, f.store, "blocks/latest.json", archivetest.ListDamages()[name])
		_, restoredHead, err := restore(service.RestoreOptions{MirrorDirectory: mirrorDirectory, Archives: []archive.Store{f.store}})
		require.NoError(t, err)
		require.Equal(t, head, restoredHead)
	}
	_, _, err = restore(service.RestoreOptions{Archives: []archive.Store{archive.Directory(t.TempDir())}})
	require.ErrorContains(t, err, "archive.json")
}
