package node

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/internal/node/ledgerclient"
	"github.com/kaldera-market/kaldera/internal/node/snapshot"
	"github.com/kaldera-market/kaldera/internal/replica"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// snapshotGainBlocksMin is the number of blocks that a snapshot must skip to be worth its transfer.
	snapshotGainBlocksMin = 32
	// snapshotPeersPerAttempt operators, drawn at random, are asked in each attempt, and all seeds.
	snapshotPeersPerAttempt = 8
	fetchBackoffInitial     = 100 * time.Millisecond
	fetchBackoffMax         = 10 * time.Second
)

// fetchSnapshots looks for a peer's snapshot whenever the node is far behind. Replay and signing go on
// meanwhile, so the node follows whichever is faster, and a failure here costs nothing.
func (n *node) fetchSnapshots(ctx context.Context) {
	for n.lagSignal.Receive(ctx) {
		for backoff := fetchBackoffInitial; n.isFarBehind(n.getReplicaStatus()); backoff = min(2*backoff, fetchBackoffMax) {
			if err := n.fetchSnapshot(ctx); err != nil {
				n.Logger.Debug("fetching a snapshot failed", "error", err)
			}
			if !wait.Sleep(ctx, backoff) {
				return
			}
		}
	}
}

func (n *node) isFarBehind(status replica.Status) bool {
	return n.mayLoadSnapshot(status) && ledger.ComputeFinalHeight(status.LedgerHeight) >= status.Head.Height+snapshotGainBlocksMin
}

// mayLoadSnapshot is false after a mismatch: only the node's own replay can say who is right.
func (n *node) mayLoadSnapshot(status replica.Status) bool {
	return !status.IsReplaying && status.Halt == nil && n.savedHalt == nil
}

func (n *node) fetchSnapshot(ctx context.Context) error {
	authorities, err := ledgerclient.CallAll(ctx, n.ledger, time.Second, n.queryCustodyAuthority)
	if err != nil {
		return err
	}
	authorities = slices.CompactFunc(authorities, (*ledger.Authority).Equal)
	chain, err := n.snapshots.FetchChain(ctx, snapshot.FetchRequest{
		Endpoints:    n.drawSnapshotEndpoints(),
		OpenStream:   n.transport.OpenStream,
		RestoreLock:  &n.catchUpMutex,
		GetHeightMin: func() uint64 { return n.GetStatus().Head.Height + snapshotGainBlocksMin },
		// An authority has no proof, so each endpoint's answer must hold. One that lies can then force a
		// replay, but cannot make the node accept a false state.
		VerifyAttestations: func(checkpoint protocol.Checkpoint, attestations []protocol.Attestation) (err error) {
			for _, authority := range authorities {
				err = errors.Join(err, replica.VerifyMajority(n.genesis.ChainID, checkpoint, authority, attestations))
			}
			return err
		},
	})
	if err != nil {
		return err
	}
	n.runStep(func() {
		if status := n.replica.GetStatus(); n.mayLoadSnapshot(status) && chain.Head().Height > status.Head.Height {
			n.Logger.Info("continuing from a peer's snapshot", "from_height", status.Head.Height, "height", chain.Head().Height)
			n.replaceChain(chain)
		}
	})
	return nil
}

func (n *node) queryCustodyAuthority(ctx context.Context, endpoint ledgerapi.Client) (*ledger.Authority, error) {
	custody, err := endpoint.GetAccount(ctx, n.genesis.Custody.Address)
	if err != nil {
		return nil, err
	}
	if custody.Authority == nil {
		return nil, errors.New("custody account has no authority")
	}
	return custody.Authority, custody.Authority.Validate()
}

func (n *node) drawSnapshotEndpoints() []string {
	n.stepMutex.Lock()
	endpoints := slices.Collect(maps.Values(n.peerEndpoints))
	n.stepMutex.Unlock()
	endpoints = slices.DeleteFunc(endpoints, func(endpoint string) bool { return endpoint == "" })
	rand.Shuffle(len(endpoints), func(i, j int) { endpoints[i], endpoints[j] = endpoints[j], endpoints[i] })
	return append(endpoints[:min(len(endpoints), snapshotPeersPerAttempt)], n.Config.Peer.Seeds...)
}
