package service

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const (
	distancesPath     = "/replica/distances"
	placementInterval = time.Second
)

// runLeaderDuties compares the replicas' distances while this one leads, and passes on its mempool after a handover. It returns when
// the replica stops.
func (r *replica) runLeaderDuties() {
	for r.group.Lifetime().Err() == nil {
		leadership, changed := r.group.GetLeadership()
		if leadership == nil || !leadership.IsLocal {
			select {
			case <-changed:
			case <-r.group.Lifetime().Done():
			}
			continue
		}
		for wait.Sleep(leadership.Lifetime, placementInterval) {
			r.suggestLeaders(leadership.Lifetime)
		}
		_ = r.state.useLedger(func() error { // A replica that has failed has no mempool.
			r.releaseMempool()
			return nil
		})
	}
}

func (r *replica) suggestLeaders(ctx context.Context) {
	// A replica saves at most twice its round trip to the leader, so those of one site need no comparison.
	paths, accounts := r.group.MeasurePaths(), r.signers.getCurrent().accounts
	if len(accounts) == 0 || !slices.ContainsFunc(paths[:], func(path consensus.Path) bool {
		return path.IsAnswering && 2*path.RoundTripMin >= consensus.RequiredGain
	}) {
		return
	}
	distances := r.fetchDistances(ctx)
	var indexes []int
	for _, account := range slices.Backward(accounts) { // An account whose signers are gone names no replica.
		if indexes = consensus.ListNearerReplicas(r.peers.Index, distances, account); len(indexes) > 0 {
			break
		}
	}
	r.group.SuggestLeaders(indexes)
}

func (r *replica) getDistances(*http.Request) (consensus.Distances, error) {
	return consensus.Distances{Replicas: r.group.MeasurePaths(), Signers: r.credentials.ListRoundTrips(time.Now())}, nil
}

// fetchDistances leaves the zero value for a replica that does not answer, or that has release 5461ec3.
func (r *replica) fetchDistances(ctx context.Context) []consensus.Distances {
	ctx, cancel := context.WithTimeout(ctx, placementInterval)
	defer cancel()
	distances := make([]consensus.Distances, r.peers.CountReplicas())
	distances[r.peers.Index], _ = r.getDistances(nil)
	var queries sync.WaitGroup
	for index, path := range distances[r.peers.Index].Replicas {
		if path.IsAnswering {
			queries.Go(func() {
				// A decoder stores nothing unless the whole value has arrived.
				_ = r.peers.Fetch(ctx, index, distancesPath, func(body io.Reader) error { return json.NewDecoder(body).Decode(&distances[index]) })
			})
		}
	}
	queries.Wait()
	return distances
}
