package service_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

var nextProducerKey = ledgertest.NewKey(-2)

func handOverKey(f *servicetest.Fixture, producer *ledger.PrivateKey, seatKeys ...*ledger.PrivateKey) (ledger.BlockRef, error) {
	var approvals []ledger.KeySignature
	for _, key := range seatKeys {
		approvals = append(approvals, ledgerapi.ApproveHandover(ledgertest.ChainID, key, nextProducerKey.PublicKey()))
	}
	return f.Client.HandOverKey(f.T.Context(), ledgerapi.SignHandoverRequest(ledgertest.ChainID, producer, nextProducerKey.PublicKey(), approvals))
}

func saveNextKey(t *testing.T, directory string) {
	require.NoError(t, keyfile.Save(filepath.Join(directory, datadir.NextKeyFileName), nextProducerKey))
}

func waitForRetirement(t *testing.T, directory string) {
	waittest.WaitUntil(t, "the next key has replaced the producer key", func() bool {
		return require.Value(keyfile.Load(filepath.Join(directory, datadir.ProducerKeyFileName))).PublicKey() == nextProducerKey.PublicKey()
	})
}

func TestHandoverNeedsTheProducerAndCustodysThresholdAndSurvivesForksAndARestore(t *testing.T) {
	f := servicetest.NewFixture(t, 3, service.Config{})
	mirrorDirectory, producer := t.TempDir(), ledgertest.NewProducerKey()
	running := f.StartMirror(mirrorDirectory, f.URL)
	f.SubmitTransactions(f.Client, ledgertest.SignOperations(f.Keys[0], 0, 0, []ledger.Operation{{Authority: ledgertest.NewAuthority(2, f.Keys[:2]...)}}))
	f.ProduceBlocks(3)
	_, err := handOverKey(f, producer, f.Keys[0], f.Keys[1])
	require.ErrorContains(t, err, "has no producer-next.key")
	saveNextKey(t, f.Directory)
	_, err = handOverKey(f, producer, f.Keys[0], f.Keys[0], f.Keys[2])
	require.ErrorContains(t, err, "weight 1")
	_, err = handOverKey(f, nextProducerKey, f.Keys[0], f.Keys[1])
	servicetest.ExpectStatusCode(t, err, http.StatusForbidden)
	otherApproval := ledgerapi.ApproveHandover(ledgertest.ChainID, f.Keys[0], f.Keys[2].PublicKey())
	_, err = f.Client.HandOverKey(t.Context(), ledgerapi.SignHandoverRequest(ledgertest.ChainID, producer, nextProducerKey.PublicKey(), []ledger.KeySignature{otherApproval}))
	servicetest.ExpectStatusCode(t, err, http.StatusBadRequest)

	first := require.Value(handOverKey(f, producer, f.Keys[0], f.Keys[1]))
	require.Equal(t, first, require.Value(handOverKey(f, producer)))
	_, err = f.Fork(1, ledgerapi.ForkReorder)
	require.ErrorContains(t, err, "would replace the handover")
	f.RestartServer()
	running.Stop()
	running = f.StartMirror(mirrorDirectory, f.URL)
	f.ProduceBlocks(1)
	require.Value(f.Fork(1, ledgerapi.ForkReorder))
	waitForRetirement(t, f.Directory)
	f.RestartServer()
	running.Stop()
	running = f.StartMirror(mirrorDirectory, f.URL)
	head := f.ProduceBlocks(1)
	require.Value(f.FetchHeads(head.Height-2, head.Height-1, head.Height).Verify(ledgertest.ChainID, nextProducerKey.PublicKey()))

	forged := ledger.Block{Header: ledger.Header{Height: head.Height + 1, IntervalMs: 1}}
	forged.Sign(ledgertest.ChainID, producer)
	require.ErrorContains(t, f.Client.ShowHeads(t.Context(), ledgerapi.SignedHeads{Headers: [][]byte{forged.EncodeHeader()}}), "retired")

	running.WaitForBlock(head.Height)
	running.Stop()
	require.NoError(t, f.Close())
	options, restored := service.RestoreOptions{MirrorDirectory: mirrorDirectory, BackupDirectory: f.Directory}, t.TempDir()
	keyPath := filepath.Join(restored, datadir.ProducerKeyFileName)
	require.NoError(t, keyfile.Save(keyPath, producer))
	_, err = service.Restore(t.Context(), restored, options)
	require.ErrorContains(t, err, nextProducerKey.PublicKey().String())
	require.NoError(t, os.Remove(keyPath))
	require.NoError(t, keyfile.Save(keyPath, nextProducerKey))
	require.Equal(t, head, require.Value(service.Restore(t.Context(), restored, options)))
}

func TestReplicaThatSleepsThroughAHandoverRejoinsAndTheRetiredKeyDoesNot(t *testing.T) {
	f := startReplicas(t, 3, service.Config{})
	leader, followers := f.waitForRoles()
	saveNextKey(t, f.Directories[leader])
	saveNextKey(t, f.Directories[followers[0]])
	_, err := handOverKey(f.Fixture, ledgertest.NewProducerKey(), f.Keys[0])
	require.ErrorContains(t, err, fmt.Sprint("replica ", followers[1], " has no"))
	saveNextKey(t, f.Directories[followers[1]])
	require.Value(handOverKey(f.Fixture, ledgertest.NewProducerKey(), f.Keys[0]))
	f.Stop(followers[1])
	f.useReplica(f.WaitForLeader(leader, followers[0]))
	head := f.ProduceBlocks(2)
	waitForRetirement(t, f.Directories[leader])
	waitForRetirement(t, f.Directories[followers[0]])

	membership := f.CreateConfig(followers[1]).Membership
	retired := require.Value(replication.NewPeers(membership, ledgertest.NewProducerKey()))
	require.ErrorContains(t, retired.Fetch(t.Context(), leader, "/replica/files", func(io.Reader) error { return nil }), "certificate")
	f.Start(followers[1])
	f.waitForRoles()
	f.expectHead(head, f.indexes...)
	waitForRetirement(t, f.Directories[followers[1]])
}

func TestEmptyReplicaWithOnlyTheNextKeyCopiesNoChainFromBeforeTheHandover(t *testing.T) {
	f := startReplicas(t, 3, service.Config{})
	f.waitForRoles()
	for _, directory := range f.Directories {
		saveNextKey(t, directory)
	}
	f.Stop(0)
	backup := copyDirectory(t, f.Directories[0])
	f.Start(0)
	f.waitForRoles()
	require.Value(handOverKey(f.Fixture, ledgertest.NewProducerKey(), f.Keys[0]))
	head := f.ProduceBlocks(2)
	f.waitForHead(head, 2)
	waitForRetirement(t, f.Directories[1])
	f.Stop(0, 1, 2)
	f.Directories[0] = backup
	f.ReplaceDisk(1)
	f.Start(0)

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	config := f.CreateConfig(1)
	config.Membership.Listener = require.Value(net.Listen("tcp", "127.0.0.1:0"))
	defer config.Membership.Listener.Close()
	config.Logger = slog.New(slog.NewTextHandler(warningWriter{cancel}, &slog.HandlerOptions{Level: slog.LevelWarn}))
	_, err := service.Open(ctx, f.Directories[1], config)
	require.ErrorContains(t, err, "start a replica that has the handover")
	f.Start(2, 1)
	require.Equal(t, head.Height, require.Value(f.Servers[1].Client.GetReplicaStatus(t.Context())).Height)
}

// warningWriter calls onWaiting once an empty replica reports that it has tried every source.
type warningWriter struct{ onWaiting func() }

func (w warningWriter) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("waiting for another replica")) {
		w.onWaiting()
	}
	return len(line), nil
}

func TestLargestAuthorityApprovesAHandoverAndTheLargestReportIsRead(t *testing.T) {
	f := servicetest.NewFixture(t, ledger.AuthorityKeysMax, service.Config{})
	authority := ledgertest.NewAuthority(ledger.AuthorityKeysMax, f.Keys...)
	f.SubmitTransactions(f.Client, ledgertest.SignOperations(f.Keys[0], 0, 0, []ledger.Operation{{Authority: authority}}))
	f.ProduceBlocks(3)
	saveNextKey(t, f.Directory)
	_, err := handOverKey(f, ledgertest.NewProducerKey(), f.Keys[1:]...)
	require.ErrorContains(t, err, "weight 127")
	require.Value(handOverKey(f, ledgertest.NewProducerKey(), f.Keys...))
	largest := ledgerapi.Report{
		Headers:    slices.Repeat([][]byte{make([]byte, ledger.SignedHeaderBytesMax)}, ledgerapi.SignedHeadsMax),
		Signatures: make([]ledger.KeySignature, ledgerapi.ReportKeysMax),
	}
	servicetest.ExpectStatusCode(t, f.Client.SendReport(t.Context(), largest), http.StatusGone)
}

func TestHandoverIsRefusedOnceTheLoadedNextKeyIsDeleted(t *testing.T) {
	f := servicetest.NewFixture(t, 3, service.Config{})
	saveNextKey(t, f.Directory)
	f.RestartServer()
	require.NoError(t, os.Remove(filepath.Join(f.Directory, datadir.NextKeyFileName)))
	_, err := handOverKey(f, ledgertest.NewProducerKey(), f.Keys[0])
	require.ErrorContains(t, err, "has no producer-next.key")
}

// The restored ledger passes the mirror's height before it learns of the handover, so the mirror can verify none of the headers that it compares.
func TestAbandonedHandoverIsRepeatedAndTheMirrorRefusesItsBlocks(t *testing.T) {
	f := servicetest.NewFixture(t, 3, service.Config{})
	f.ProduceBlocks(3)
	require.NoError(t, f.Close())
	backup, mirrorDirectory := copyDirectory(t, f.Directory), t.TempDir()
	f.RestartServer()
	saveNextKey(t, f.Directory)
	require.Value(handOverKey(f, ledgertest.NewProducerKey(), f.Keys[0]))
	running := f.StartMirror(mirrorDirectory, f.URL)
	running.WaitForBlock(f.ProduceBlocks(3).Height)
	running.Stop()

	f.Directory, f.Config.WatermarkDirectory = backup, t.TempDir()
	saveNextKey(t, backup)
	require.NoError(t, recoverDirectory(f, service.RecoverOptions{Waivers: consensus.Waivers{Reports: true, Watermarks: true, Objections: true}}))
	f.RestartServer()
	f.ProduceBlocksAt(10, time.Now().Add(time.Second))
	running = f.StartMirror(mirrorDirectory, f.URL)
	waittest.WaitUntil(t, "the next key signs", func() bool {
		return require.Value(ledger.DecodeHeader(require.Value(f.Client.GetInfo(t.Context())).SignedHead)).Handovers.Len() == 1
	})
	f.ProduceBlocks(ledger.FinalityDepth)
	waitForRetirement(t, backup)
	running.WaitForRefusal()
}

// signFinalHandover returns the header by signer of a block at which a handover from the first key to nextKeys[0] is final.
// The handovers to the other keys are not final. The first key signs all of them.
func signFinalHandover(signer *ledger.PrivateKey, nextKeys ...*ledger.PrivateKey) ledgerapi.SignedHeads {
	header := ledger.Header{Height: 1, IntervalMs: 1}
	for _, next := range nextKeys {
		header.HandOver(ledgertest.ChainID, ledgertest.NewProducerKey(), next.PublicKey())
		header.Height = 1 + ledger.FinalityDepth
	}
	return ledgerapi.SignedHeads{Headers: [][]byte{ledger.TrimSignedHeader((&ledger.Block{Header: header}).Sign(ledgertest.ChainID, signer))}}
}

func TestRivalHandoverOfALeakedKeyHidesNoObjectionAndPreventsNoRepetition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, rivalKey := startSignedLedger(t), ledgertest.NewKey(-3)
		l.rebootMachine()
		saveNextKey(t, l.directory)
		l.recoverDirectory(consensus.Waivers{Reports: true})
		l.startProducer()
		forged := signFinalHandover(rivalKey, rivalKey)
		header := require.Value(ledger.DecodeHeader(signFinalHandover(nextProducerKey, nextProducerKey).Headers[0]))
		header.Height = 100
		lost := ledgerapi.SignedHeads{Headers: [][]byte{ledger.TrimSignedHeader((&ledger.Block{Header: header}).Sign(ledgertest.ChainID, nextProducerKey))}}
		require.Equal(t, http.StatusOK, l.postJSON("/v1/heads", forged))
		require.Equal(t, http.StatusConflict, l.postJSON(ledgerapi.ReportsPath, l.signReport(lost)))
		require.Equal(t, http.StatusConflict, l.postJSON("/v1/heads", lost))

		_ = l.stop() // Run reports the Close.
		l.recoverDirectory(abandonment)
		l.startProducer()
		time.Sleep(resumeDuration)
		for _, shown := range []ledgerapi.SignedHeads{forged, lost, forged} {
			l.postJSON("/v1/heads", shown)
		}
		time.Sleep(5 * time.Second)
		require.Equal(t, nextProducerKey.PublicKey(), l.fetchHandovers().GetLast().Key)
	})
}

func TestOnlyAHeaderOfTheNextKeyStartsAHandoverWithoutApprovals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, producer := startSignedLedger(t), ledgertest.NewProducerKey()
		saveNextKey(t, l.directory)
		require.Equal(t, http.StatusOK, l.postJSON("/v1/heads", signFinalHandover(producer, nextProducerKey, producer)))
		time.Sleep(5 * time.Second)
		require.Equal(t, 0, l.fetchHandovers().Len())
	})
}

func (l *signedLedger) fetchHandovers() ledger.Handovers {
	headers := l.fetchHeads().Headers
	return require.Value(ledger.DecodeHeader(headers[len(headers)-1])).Handovers
}

func TestRetiredKeyCannotContradictAMirror(t *testing.T) {
	t.Parallel()
	f, directory := servicetest.NewFixture(t, 3, service.Config{}), t.TempDir()
	f.ProduceBlocks(3)
	saveNextKey(t, f.Directory)
	require.Value(handOverKey(f, ledgertest.NewProducerKey(), f.Keys[0]))
	running := f.StartMirror(directory, f.URL)
	running.WaitForBlock(f.ProduceBlocks(3).Height)
	running.Stop()
	forged := (&ledger.Block{Header: ledger.Header{Height: 2, TimestampMs: 1, IntervalMs: 1}}).Sign(ledgertest.ChainID, ledgertest.NewProducerKey())
	var queryCount atomic.Int64
	running = f.StartMirror(directory, f.StartFaultyUpstream(map[string]http.HandlerFunc{
		"/v1/blocks": http.NotFound,
		"/v1/heads": func(writer http.ResponseWriter, _ *http.Request) {
			queryCount.Add(1)
			httpserve.WriteJSON(writer, http.StatusOK, ledgerapi.SignedHeads{Headers: [][]byte{ledger.TrimSignedHeader(forged)}})
		},
	}))
	waittest.WaitUntil(t, "the mirror has judged the first answer", func() bool {
		return queryCount.Load() > 1 || running.RequestFirstBlock() != http.StatusOK
	})
	require.Equal(t, http.StatusOK, running.RequestFirstBlock())
}
