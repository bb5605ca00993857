package node

import (
	"context"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/snapshot"
	"github.com/kaldera-market/kaldera/internal/util/backoff"
	"github.com/kaldera-market/kaldera/internal/util/httpclient"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// snapshotGainBlocksMin is the number of blocks that a snapshot must skip to be worth its transfer.
	snapshotGainBlocksMin = 32
	// snapshotPeersPerAttempt operators, drawn at random, are asked in each attempt, and all seeds and URLs.
	snapshotPeersPerAttempt = 8
	fetchBackoffInitial     = 100 * time.Millisecond
	fetchBackoffMax         = 10 * time.Second
)

// fetchSnapshots looks for another node's snapshot whenever this one is far behind. Replay and signing go on
// meanwhile, so the node follows whichever is faster, and a failure here costs nothing.
func (n *node) fetchSnapshots(ctx context.Context) {
	httpClient := httpclient.New()
	defer httpClient.CloseIdleConnections()
	notice := rate.Sometimes{Interval: time.Hour}
	for n.lagSignal.Receive(ctx) {
		var delay time.Duration
		for wait.Sleep(ctx, delay) && n.isFarBehind(n.getControllerStatus()) {
			if err := n.fetchSnapshot(ctx, httpClient); err != nil {
				notice.Do(func() {
					n.Logger.Info("replaying without a snapshot; level debug shows each source's answer", "error", err)
				})
			}
			delay = backoff.ComputeNext(delay, fetchBackoffInitial, fetchBackoffMax)
		}
	}
}

func (n *node) isFarBehind(status controller.Status) bool {
	return n.mayLoadSnapshot(status) && ledger.ComputeFinalHeight(status.LedgerHeight) >= status.Head.Height+snapshotGainBlocksMin
}

// mayLoadSnapshot is false after a mismatch: only the node's own replay can say who is right.
func (n *node) mayLoadSnapshot(status controller.Status) bool {
	return !status.IsReplaying && status.Halt == nil && n.savedHalt == nil
}

func (n *node) fetchSnapshot(ctx context.Context, httpClient *http.Client) error {
	chain, err := n.snapshots.FetchChain(ctx, snapshot.FetchRequest{
		Sources:      n.drawSnapshotSources(httpClient),
		RestoreLock:  &n.catchUpMutex,
		GetHeightMin: func() uint64 { return n.GetStatus().Head.Height + snapshotGainBlocksMin },
	})
	if err != nil {
		return err
	}
	n.skipToChain(chain, "a fetched snapshot")
	return nil
}

// skipToChain continues from chain, which origin names, if that is still ahead of the replay.
func (n *node) skipToChain(chain *replay.Chain, origin string) {
	n.balances.CaptureState(chain.State())
	n.runStep(func() {
		if status := n.controller.GetStatus(); n.mayLoadSnapshot(status) && chain.Head().Height > status.Head.Height {
			n.Logger.Info("continuing from "+origin, "from_height", status.Head.Height, "height", chain.Head().Height)
			n.replaceChain(chain)
		}
	})
}

func (n *node) drawSnapshotSources(httpClient *http.Client) (sources []snapshot.Source) {
	n.stepMutex.Lock()
	endpoints := slices.Collect(maps.Values(n.peerEndpoints))
	n.stepMutex.Unlock()
	endpoints = slices.DeleteFunc(endpoints, func(endpoint string) bool { return endpoint == "" })
	rand.Shuffle(len(endpoints), func(i, j int) { endpoints[i], endpoints[j] = endpoints[j], endpoints[i] })
	for _, endpoint := range append(endpoints[:min(len(endpoints), snapshotPeersPerAttempt)], n.Config.Peer.Seeds...) {
		sources = append(sources, snapshot.NewPeerSource(endpoint, n.transport.OpenStream))
	}
	for _, nodeURL := range n.Config.Snapshot.URLs {
		sources = append(sources, snapshot.NewHTTPSource(nodeURL, httpClient))
	}
	return sources
}

// verifySkippedBlocks continues from the node's own replay if that contradicts a fetched snapshot. The
// transaction that published the false checkpoint is then a theft, at which the controller halts.
func (n *node) verifySkippedBlocks(ctx context.Context) {
	chain := n.store.VerifySkippedBlocks(ctx, snapshot.VerificationConfig{
		FollowBlocks: n.ledger.FollowBlocks,
		IsBehind: func() bool {
			status := n.status.Load()
			return status.State != api.StateLive || status.Head.Height < status.LedgerHeight
		},
	})
	if chain == nil {
		return
	}
	n.Logger.Error("the replay contradicts a snapshot that custody's signers certified; signing stops", "height", chain.Head().Height)
	n.runStep(func() {
		if n.controller.SuspectTheft() {
			n.replaceChain(chain)
		}
	})
}
