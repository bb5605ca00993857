package service_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// resumeDuration suffices for a proposal that has every report, and for the next block.
const resumeDuration = consensus.DefaultObjectionWindow + 2*time.Second

// signedLedger is a single replica with a block interval of 1 s, whose custody account needs two of the three keys. Its spare priority
// account has spareKey. It must be used in a synctest bubble.
type signedLedger struct {
	*service.Producer
	t         *testing.T
	directory string
	config    service.Config
	keys      []*ledger.PrivateKey
	spareKey  *ledger.PrivateKey
	// stop returns the result of Run.
	stop func() error
}

func startSignedLedger(t *testing.T, additionalAccounts ...ledgersim.GenesisAccount) *signedLedger {
	genesis, keys := ledgertest.NewGenesis(3)
	l := &signedLedger{
		t: t, directory: t.TempDir(), config: service.Config{BlockInterval: time.Second, WatermarkDirectory: t.TempDir()},
		keys: keys, spareKey: ledger.NewPrivateKey(ledger.Seed{0xEE}),
	}
	genesis.TimestampMs, genesis.Accounts[0].Authority = uint64(time.Now().UnixMilli()), ledgertest.NewAuthority(2, keys...)
	genesis.Accounts = append(genesis.Accounts, ledgersim.GenesisAccount{
		Address: l.spareKey.Address(), Balances: []uint64{ledgertest.InitialBalance}, IsPriority: true,
	})
	genesis.Accounts = append(genesis.Accounts, additionalAccounts...)
	options := service.InitOptions{ProducerKey: ledgertest.NewProducerKey(), WatermarkDirectory: l.config.WatermarkDirectory}
	require.NoError(t, service.Init(l.directory, genesis, options))
	l.startProducer()
	t.Cleanup(func() { _ = l.stop() }) // A test that expects an error has checked it.
	time.Sleep(3*time.Second + time.Millisecond)
	return l
}

func (l *signedLedger) startProducer() {
	producer, results := require.Value(service.Open(l.t.Context(), l.directory, l.config)), make(chan error, 1)
	go func() { results <- producer.Run(l.t.Context()) }()
	l.Producer, l.stop = producer, sync.OnceValue(func() error {
		require.NoError(l.t, producer.Close())
		return <-results
	})
	synctest.Wait()
}

// rebootMachine stops the replica and clears its watermark.
func (l *signedLedger) rebootMachine() {
	_ = l.stop() // Run reports the Close.
	l.config.WatermarkDirectory = l.t.TempDir()
}

// createBackup copies the directory during a restart.
func (l *signedLedger) createBackup() string {
	_ = l.stop() // Run reports the Close.
	defer l.startProducer()
	return copyDirectory(l.t, l.directory)
}

func (l *signedLedger) recoverDirectory(waivers consensus.Waivers) {
	require.Value(service.Recover(l.directory, service.RecoverOptions{WatermarkDirectory: l.config.WatermarkDirectory, Waivers: waivers}))
}

func (l *signedLedger) postJSON(path string, body any) (statusCode int) {
	return servicetest.RecordResponse(l.Handler(), servicetest.NewLocalRequest("POST "+path, string(require.Value(json.Marshal(body))))).Code
}

func fetchJSON[Result any](l *signedLedger, path string) (result Result) {
	l.t.Helper()
	response := servicetest.RecordResponse(l.Handler(), servicetest.NewLocalRequest("GET "+path, ""))
	require.Equal(l.t, http.StatusOK, response.Code)
	require.NoError(l.t, json.Unmarshal(response.Body.Bytes(), &result))
	return result
}

func (l *signedLedger) fetchHeads() ledgerapi.SignedHeads {
	return fetchJSON[ledgerapi.SignedHeads](l, "/v1/heads")
}

func (l *signedLedger) fetchStatus() ledgerapi.ResumeStatus {
	return fetchJSON[ledgerapi.ResumeStatus](l, ledgerapi.ResumePath)
}

func (l *signedLedger) signReport(heads ledgerapi.SignedHeads, keys ...*ledger.PrivateKey) ledgerapi.Report {
	proposal := l.fetchStatus().Proposal
	require.NoError(l.t, proposal.Verify(ledgertest.ChainID, ledgertest.NewProducerKey().PublicKey()))
	return require.Value(ledgerapi.SignReport(ledgertest.ChainID, proposal.Nonce, heads, keys))
}

func (l *signedLedger) expectEpoch(expected uint64) {
	l.t.Helper()
	headers := l.fetchHeads().Headers
	require.Equal(l.t, ledger.ComputeFirstBranch(expected), require.Value(ledger.DecodeHeader(headers[len(headers)-1])).Branch)
}

// expectStall requires that the proposal is still open after twice the longest timeout, and that no block is served.
func (l *signedLedger) expectStall(metric string) {
	l.t.Helper()
	time.Sleep(2 * consensus.SeatTimeout)
	require.Equal(l.t, http.StatusServiceUnavailable, servicetest.RecordResponse(l.Handler(), servicetest.NewLocalRequest("GET /v1/blocks/1", "")).Code)
	if metrics := servicetest.RecordResponse(l.Handler(), servicetest.NewLocalRequest("GET /metrics", "")).Body.String(); !strings.Contains(metrics, metric) {
		l.t.Fatalf("the metrics lack %q:\n%s", metric, metrics)
	}
}

// KNOWN-21: a single replica needed an operator after each reboot.
func TestRebootedReplicaResumesInANewEpochOnFreshSignedReports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startSignedLedger(t)
		heads := l.fetchHeads()
		l.rebootMachine()
		l.startProducer()
		outdated := l.signReport(heads, l.keys...)
		l.rebootMachine()
		l.startProducer()
		require.Equal(t, http.StatusGone, l.postJSON(ledgerapi.ReportsPath, outdated))
		outdated.Nonce = l.fetchStatus().Proposal.Nonce
		require.Equal(t, http.StatusBadRequest, l.postJSON(ledgerapi.ReportsPath, outdated))
		require.Equal(t, http.StatusOK, l.postJSON(ledgerapi.ReportsPath, l.signReport(heads, l.keys[0], l.spareKey)))
		require.Equal(t, http.StatusOK, l.postJSON("/v1/heads", heads))
		l.expectStall("kaldera_replica_proposal_missing_weight 1")
		require.Equal(t, 2, len(l.fetchStatus().MissingKeys))

		var manyKeys []*ledger.PrivateKey
		for index := range ledgerapi.ReportKeysMax {
			manyKeys = append(manyKeys, l.keys[1+index%2])
		}
		require.Equal(t, http.StatusOK, l.postJSON(ledgerapi.ReportsPath, l.signReport(heads, manyKeys...)))
		time.Sleep(2 * time.Second)
		l.expectEpoch(1)
		require.Equal(t, ledgerapi.ResumeStatus{}, l.fetchStatus())
		require.Equal(t, heads, fetchJSON[ledgerapi.SignedHeads](l, "/v1/heads?height=3"))
	})
}

func TestAnybodyBlocksARestoredReplicaUntilAnOperatorAbandonsTheBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startSignedLedger(t)
		kept, backup := l.fetchHeads(), l.createBackup()
		time.Sleep(time.Minute)
		lost := l.fetchHeads()
		l.rebootMachine()
		l.directory = backup
		l.startProducer()
		require.Equal(t, http.StatusOK, l.postJSON(ledgerapi.ReportsPath, l.signReport(kept, l.keys...)))
		require.Equal(t, http.StatusConflict, l.postJSON("/v1/heads", lost))
		l.expectStall("kaldera_replica_proposal_blocked 1")

		l.rebootMachine()
		l.recoverDirectory(consensus.Waivers{Reports: true, Watermarks: true, Objections: true})
		l.startProducer()
		require.Equal(t, http.StatusConflict, l.postJSON(ledgerapi.ReportsPath, l.signReport(lost)))
		time.Sleep(3 * resumeDuration) // After a long halt, the block also waits for the signers' clocks.
		l.expectEpoch(1)

		// PEERS-6: the abandoned headers are public, and stop neither the leader nor a later proposal.
		require.Equal(t, http.StatusConflict, l.postJSON("/v1/heads", lost))
		kept = l.fetchHeads()
		l.rebootMachine()
		l.startProducer()
		require.Equal(t, http.StatusOK, l.postJSON("/v1/heads", lost))
		require.Equal(t, http.StatusOK, l.postJSON(ledgerapi.ReportsPath, l.signReport(kept, l.keys...)))
		time.Sleep(resumeDuration)
		l.expectEpoch(2)
	})
}

func TestLaggingMirrorDoesNotHideTheLargerLossOfANode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startSignedLedger(t)
		backup := l.createBackup()
		time.Sleep(time.Minute)
		lost, lagging := l.fetchHeads(), fetchJSON[ledgerapi.SignedHeads](l, "/v1/heads?height=4")
		l.rebootMachine()
		l.directory = backup
		l.startProducer()
		require.Equal(t, http.StatusConflict, l.postJSON("/v1/heads", lagging))
		require.Equal(t, true, strings.Contains(l.fetchStatus().Objection, "is only a fork"))
		require.Equal(t, http.StatusConflict, l.postJSON("/v1/heads", lost))
		require.Equal(t, http.StatusConflict, l.postJSON("/v1/heads", lagging))
		require.Equal(t, true, strings.Contains(l.fetchStatus().Objection, "loses at least"))
	})
}

func TestNodeStopsASingleReplicaOnItsFormerMachine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startSignedLedger(t)
		formerWatermarks := l.config.WatermarkDirectory
		l.rebootMachine()
		formerDirectory := copyDirectory(t, l.directory)
		l.recoverDirectory(consensus.Waivers{Reports: true})
		l.startProducer()
		time.Sleep(resumeDuration)
		published := l.fetchHeads()
		l.rebootMachine()
		l.directory, l.config.WatermarkDirectory = formerDirectory, formerWatermarks
		l.startProducer()
		require.Equal(t, 0, l.fetchStatus().Threshold)
		time.Sleep(consensus.DefaultObjectionWindow - time.Second)
		require.Equal(t, http.StatusConflict, l.postJSON("/v1/heads", published))
		l.expectStall("kaldera_replica_proposal_blocked 1")
	})
}

func TestReplicasWithAPriorityAccountButNoSignersDoNotResumeByThemselves(t *testing.T) {
	genesis, _ := ledgertest.NewGenesis(1)
	directory := t.TempDir()
	// The first start is permitted on another machine, so this directory could be a copy from before the launch.
	require.NoError(t, service.Init(directory, genesis, service.InitOptions{ProducerKey: ledgertest.NewProducerKey(), WatermarkDirectory: t.TempDir()}))
	set := ledgertest.NewReplicaSet(t, directory, 3, service.Config{IsManual: true})
	set.Start(0, 1, 2)
	waittest.WaitUntil(t, "the replica waits for the nodes or an operator", func() bool {
		status := require.Value(set.Servers[0].Client.GetReplicaStatus(t.Context()))
		require.Equal(t, false, status.IsServing)
		return strings.Contains(status.Waiting, "may be older than the launch")
	})
}
