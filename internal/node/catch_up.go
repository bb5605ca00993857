package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/controller/resumption"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/peer"
	"github.com/kaldera-market/kaldera/internal/node/snapshot"
	"github.com/kaldera-market/kaldera/internal/util/backoff"
	"github.com/kaldera-market/kaldera/internal/util/httpclient"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// To be worth its transfer, a snapshot must skip snapshotGainBlocksMin, and the blocks of snapshotGainMsMin if those are more.
	snapshotGainBlocksMin = 32
	snapshotGainMsMin     = 24 * ledger.SecondMs
	// snapshotPeersPerAttempt signers, drawn at random, are asked in each attempt, and all seeds and URLs.
	snapshotPeersPerAttempt = 8
	fetchBackoffInitial     = 100 * time.Millisecond
	fetchBackoffMax         = 10 * time.Second
	// After stalledAttemptsMax attempts at one head, which take at least 12 s, the replay counts as stalled.
	stalledAttemptsMax = 7
)

// fetchSnapshots looks for another node's snapshot whenever this one is far behind. Replay and signing go on
// meanwhile, so the node follows whichever is faster, and a failure here costs nothing.
func (r *recovery) fetchSnapshots(ctx context.Context) {
	httpClient := httpclient.New()
	defer httpClient.CloseIdleConnections()
	notice := rate.Sometimes{Interval: time.Hour}
	for r.lagSignal.Receive(ctx) {
		var delay time.Duration
		var headHeight uint64
		var progressAttempt int
		for attempt := 0; wait.Sleep(ctx, delay) && r.isFarBehind(r.steps.getControllerStatus()); attempt++ {
			if height := r.status.GetStatus().Head.Height; height != headHeight {
				headHeight, progressAttempt = height, attempt
			}
			isReplayStalled := attempt-progressAttempt >= stalledAttemptsMax
			// An old chain does not show which of the keys the peers know.
			if err := r.fetchSnapshot(peer.WithStreamKey(ctx, r.keys[attempt%len(r.keys)]), httpClient, isReplayStalled); err != nil {
				notice.Do(func() {
					r.Logger.Info("replaying without a snapshot; level debug shows each source's answer", "error", err)
				})
			}
			delay = backoff.ComputeNext(delay, fetchBackoffInitial, fetchBackoffMax)
		}
	}
}

func (r *recovery) isFarBehind(status controller.Status) bool {
	return r.mayLoadSnapshot(status) && ledger.ComputeFinalHeight(status.LedgerHeight) >= r.computeSnapshotHeightMin(status.Head.Height)
}

func (r *recovery) computeSnapshotHeightMin(headHeight uint64) uint64 {
	return headHeight + max(snapshotGainBlocksMin, r.genesis.Profile().CountBlocks(snapshotGainMsMin))
}

func (r *recovery) fetchSnapshot(ctx context.Context, httpClient *http.Client, isReplayStalled bool) error {
	request := snapshot.FetchRequest{
		Sources: r.drawSnapshotSources(httpClient),
		Ledger:  r.ledger,
		CheckEpoch: func(ctx context.Context, certifying ledger.Header) error {
			return errors.Join(r.checkSnapshotEpoch(ctx, certifying), r.checkSkippedHeads(ctx, certifying, isReplayStalled))
		},
		RestoreLock:  &r.steps.catchUpMutex,
		GetHeightMin: func() uint64 { return r.computeSnapshotHeightMin(r.status.GetStatus().Head.Height) },
	}
	chain, err := r.checkpoints.snapshots.FetchChain(ctx, request)
	if errors.Is(err, snapshot.ErrUnavailable) && !r.steps.follower.IsLedgerUnreachable() { // The archive's snapshots are older than those of the nodes.
		chain, err = r.checkpoints.snapshots.FetchArchivedChain(ctx, r.checkpoints.archive, request)
	}
	if err != nil {
		return err
	}
	r.skipToSnapshot(chain)
	return nil
}

// fetchSignedHeader returns the ledger's encoded header at height, which it does not verify.
func (r *recovery) fetchSignedHeader(ctx context.Context, height uint64) ([]byte, error) {
	served, err := r.ledger.GetHeads(ctx, height)
	for _, encoded := range served.Headers {
		if header, err := ledger.DecodeHeader(encoded); err == nil && header.Height == height {
			return encoded, nil
		}
	}
	return nil, cmp.Or(err, fmt.Errorf("the ledger's heads lack block %d", height))
}

// checkSnapshotEpoch refuses a snapshot that may be of lost blocks. certifying is the header of its certificate's block.
// One from before the newest epoch or producer key is valid if the ledger has kept that block.
func (r *recovery) checkSnapshotEpoch(ctx context.Context, certifying ledger.Header) error {
	handovers, _ := r.producer.GetFinal()
	switch epoch := certifying.GetEpoch(); {
	case epoch < r.Config.EpochMin:
		return fmt.Errorf("its certificate is of epoch %d, but epoch_min is %d", epoch, r.Config.EpochMin)
	case epoch >= r.steps.follower.GetHeights().Epoch && certifying.Handovers.StartsWith(handovers):
		return nil
	}
	encoded, err := r.ledger.GetBlock(ctx, certifying.Height)
	if header, _ := ledger.DecodeHeader(encoded); header != certifying {
		return errors.Join(fmt.Errorf("its certificate is of the earlier epoch %d or of a retired key, and the ledger does not serve its block %d", certifying.GetEpoch(), certifying.Height), err)
	}
	return nil
}

// checkSkippedHeads refuses a snapshot that may be on a branch without the node's highest final block, because only a replay then
// halts with the evidence. Without the ledger's answer, it accepts one whose certificate has the epoch of the node's heads.
// If isReplayStalled, it also accepts a later epoch, because most resumes lose nothing and no source may have the missing blocks.
func (r *recovery) checkSkippedHeads(ctx context.Context, certifying ledger.Header, isReplayStalled bool) error {
	var heads resumption.Heads
	r.steps.runStep(func() { heads = r.steps.controller.GetHeads() })
	final, found := heads.FindFinal()
	isSameEpoch := certifying.GetEpoch() <= heads.GetLast().GetEpoch()
	if !found || r.genesis.ChainID.IsEVM() || (isSameEpoch && r.steps.follower.IsLedgerUnreachable()) {
		return nil
	}
	signed, err := r.fetchSignedHeader(ctx, final.Height)
	if err == nil {
		header, _ := ledger.DecodeHeader(signed) // fetchSignedHeader has decoded it.
		if hash := header.ComputeHash(r.genesis.ChainID); hash != final.Hash {
			return fmt.Errorf("this node's final block %d has hash %s, and the ledger's has %s", final.Height, final.Hash, hash)
		}
		return nil
	}
	if isSameEpoch || isReplayStalled {
		return nil
	}
	return errors.Join(fmt.Errorf("its certificate is of the later epoch %d, and the ledger does not serve this node's final block %d", certifying.GetEpoch(), final.Height), err)
}

func (r *recovery) drawSnapshotSources(httpClient *http.Client) (sources []snapshot.Source) {
	var endpoints []string
	r.steps.chain.ReadChain(func(chain *replay.Chain) { endpoints = listElectedEndpoints(chain.State().Signers()) })
	endpoints = slices.DeleteFunc(endpoints, func(endpoint string) bool { return endpoint == r.Config.Peer.GetEndpoint() })
	rand.Shuffle(len(endpoints), func(i, j int) { endpoints[i], endpoints[j] = endpoints[j], endpoints[i] })
	for _, endpoint := range endpoints[:min(len(endpoints), snapshotPeersPerAttempt)] {
		sources = append(sources, snapshot.NewPeerSource(endpoint, r.steps.transport.OpenStream))
	}
	for _, endpoint := range r.Config.Peer.Seeds {
		sources = append(sources, snapshot.NewPeerSource(endpoint, r.steps.transport.OpenStream))
	}
	for _, nodeURL := range r.Config.Snapshot.URLs {
		sources = append(sources, snapshot.NewHTTPSource(nodeURL, httpClient))
	}
	return sources
}

// listElectedEndpoints omits the candidates, because anyone with a bond can become one.
func listElectedEndpoints(signers *registry.Registry) (endpoints []string) {
	for _, operator := range signers.Operators() {
		if operator.Endpoint != "" && signers.Elected().HasMember(operator.Owner) {
			endpoints = append(endpoints, operator.Endpoint)
		}
	}
	return endpoints
}

// observeLag wakes fetchSnapshots if a snapshot is worth its transfer.
func (r *recovery) observeLag(status controller.Status) {
	if r.isFarBehind(status) {
		r.lagSignal.Send()
	}
}
