package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const (
	snapshotFetchTimeout  = 10 * time.Second
	snapshotTrialInterval = 5 * time.Second
	catchUpTimeout        = time.Minute
	trialPollInterval     = 50 * time.Millisecond
	trialLogBytesMax      = 4 << 10
)

var (
	loadedMetric   = regexp.MustCompile(`(?m)^kaldera_snapshots_fetched_total [1-9]`)
	rejectedMetric = regexp.MustCompile(`(?m)^kaldera_snapshot_fetch_failures_total [1-9]`)
)

// snapshotTrial is what an empty node did whose only snapshot source was the recorder.
type snapshotTrial struct {
	// NodeIndex identifies the node's responses, which are checked like those of any other node.
	NodeIndex  int    `json:"node_index"`
	Alteration string `json:"alteration"`
	IsLoaded   bool   `json:"is_loaded"`
	IsRejected bool   `json:"is_rejected"`
	IsLive     bool   `json:"is_live"`
	LogTail    string `json:"log_tail"`
}

func (r *recorder) runSnapshotTrials(ctx context.Context) error {
	trialCount := 0
	for wait.Sleep(ctx, snapshotTrialInterval) && !r.isDraining.Load() {
		sources := fetchSnapshots(ctx, r.nodeURLs[rand.IntN(len(r.nodeURLs))])
		if sources == nil {
			continue
		}
		alteration := snapshotAlterations[trialCount%len(snapshotAlterations)]
		alteration.alterSource(sources[0], sources[1])
		trial := &snapshotTrial{NodeIndex: len(r.nodeURLs) + trialCount, Alteration: alteration.name}
		if err := r.runSnapshotTrial(ctx, trial, sources[0]); err != nil {
			return fmt.Errorf("snapshot trial %q: %w", alteration.name, err)
		}
		r.writeEntry(entry{Snapshot: trial})
		trialCount++
	}
	return nil
}

// runSnapshotTrial delays the node's block streams until it has loaded or rejected the snapshot. Otherwise the
// replay of a short chain would finish before the download.
func (r *recorder) runSnapshotTrial(ctx context.Context, trial *snapshotTrial, source *snapshotSource) error {
	directory, err := os.MkdirTemp("", "promisecheck-node-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	sourceServer := httptest.NewServer(source)
	defer sourceServer.Close()
	fetchCtx, releaseStreams := context.WithTimeout(ctx, snapshotFetchTimeout)
	defer releaseStreams()
	flags := []string{"--snapshot-url", sourceServer.URL}
	for _, ledgerURL := range r.ledgerURLs {
		target, err := url.Parse(ledgerURL)
		if err != nil {
			return err
		}
		proxy := httptest.NewServer(newLedgerProxy(target, fetchCtx.Done()))
		defer proxy.Close()
		flags = append(flags, "--ledger", proxy.URL)
	}
	nodeURL, err := r.initializeNode(ctx, directory, flags)
	if err != nil {
		return err
	}
	var nodeLog strings.Builder
	node := exec.CommandContext(ctx, r.kalderaPath, "node", "run", "--dir", directory)
	node.Stderr = &nodeLog
	if err := node.Start(); err != nil {
		return err
	}
	for !trial.IsLoaded && !trial.IsRejected && wait.Sleep(fetchCtx, trialPollInterval) {
		trial.readMetrics(ctx, nodeURL)
	}
	releaseStreams()
	r.observeTrialNode(ctx, trial, nodeURL)
	// A node that exited early is not live, and its log has the cause.
	_ = node.Process.Kill()
	_ = node.Wait()
	trial.LogTail = nodeLog.String()[max(0, nodeLog.Len()-trialLogBytesMax):]
	return nil
}

// newLedgerProxy forwards requests to target, but block streams only once released is closed.
func newLedgerProxy(target *url.URL, released <-chan struct{}) http.Handler {
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	return http.HandlerFunc(func(writer http.ResponseWriter, httpRequest *http.Request) {
		if httpRequest.URL.Path == "/v1/blocks" {
			<-released
		}
		if strings.HasPrefix(httpRequest.URL.Path, "/v1/archive/") { // The archive would be a second source of snapshots.
			http.NotFound(writer, httpRequest)
			return
		}
		proxy.ServeHTTP(writer, httpRequest)
	})
}

// initializeNode configures a node without a bond on free loopback ports, and returns its API URL.
func (r *recorder) initializeNode(ctx context.Context, directory string, flags []string) (string, error) {
	genesis, err := json.Marshal(r.genesis)
	if err != nil {
		return "", err
	}
	if err := os.WriteFile(filepath.Join(directory, "genesis.json"), genesis, 0o600); err != nil {
		return "", err
	}
	var addresses [2]string
	for index := range addresses {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return "", err
		}
		defer listener.Close()
		addresses[index] = listener.Addr().String()
	}
	arguments := append([]string{"node", "init", "--dir", directory, "--api-listen", addresses[0], "--peer-listen", addresses[1]}, flags...)
	output, err := exec.CommandContext(ctx, r.kalderaPath, arguments...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s node init: %w: %s", r.kalderaPath, err, output)
	}
	return "http://" + addresses[0], nil
}

func (r *recorder) observeTrialNode(ctx context.Context, trial *snapshotTrial, nodeURL string) {
	catchUpCtx, cancelCatchUp := context.WithTimeout(ctx, catchUpTimeout)
	defer cancelCatchUp()
	for !trial.IsLive && wait.Sleep(catchUpCtx, trialPollInterval) {
		var status api.Status
		trial.IsLive = fetchValue(ctx, nodeURL+statusPath, &status) && status.State == api.StateLive
	}
	pollCtx, cancelPoll := context.WithTimeout(ctx, 3*r.blockInterval)
	defer cancelPoll()
	r.pollNode(pollCtx, trial.NodeIndex, nodeURL)
	trial.readMetrics(ctx, nodeURL)
}

func (t *snapshotTrial) readMetrics(ctx context.Context, nodeURL string) {
	metrics := fetchContent(ctx, nodeURL+"/metrics")
	t.IsLoaded = t.IsLoaded || loadedMetric.Match(metrics)
	t.IsRejected = t.IsRejected || rejectedMetric.Match(metrics)
}
