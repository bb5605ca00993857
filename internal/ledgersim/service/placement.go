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
	voters := r.peers.GetMembers().ListVoters()
	leaderPosition := slices.Index(voters, r.peers.Index)
	if leaderPosition < 0 {
		return
	}
	distances := r.fetchDistances(ctx, voters)
	var indexes []int
	for _, account := range slices.Backward(accounts) { // An account whose signers are gone names no replica.
		if indexes = consensus.ListNearerReplicas(leaderPosition, distances, account); len(indexes) > 0 {
			break
		}
	}
	for rank, position := range indexes {
		indexes[rank] = voters[position]
	}
	r.group.SuggestLeaders(indexes)
}

func (r *replica) getDistances(*http.Request) (consensus.Distances, error) {
	return consensus.Distances{Replicas: r.group.MeasurePaths(), Signers: r.credentials.ListRoundTrips(time.Now())}, nil
}

// fetchDistances numbers the replicas by their positions in voters. It leaves the zero value for one that does not answer.
func (r *replica) fetchDistances(ctx context.Context, voters []int) []consensus.Distances {
	ctx, cancel := context.WithTimeout(ctx, placementInterval)
	defer cancel()
	own, _ := r.getDistances(nil)
	distances := make([]consensus.Distances, len(voters))
	var queries sync.WaitGroup
	for position, index := range voters {
		queries.Go(func() {
			var measured consensus.Distances
			if index == r.peers.Index {
				measured = own
			} else if own.Replicas[index].IsAnswering {
				// A decoder stores nothing unless the whole value has arrived.
				_ = r.peers.Fetch(ctx, index, distancesPath, func(body io.Reader) error { return json.NewDecoder(body).Decode(&measured) })
			}
			distances[position].Signers = measured.Signers
			for otherPosition, otherIndex := range voters {
				distances[position].Replicas[otherPosition] = measured.Replicas[otherIndex]
			}
		})
	}
	queries.Wait()
	return distances
}
