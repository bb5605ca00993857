package replication

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const (
	statusPath     = "/raft/status"
	barrierPath    = "/raft/barrier"
	statusTimeout  = 2 * time.Second
	joinRetryDelay = 100 * time.Millisecond
)

// replicaStatus is what a joining replica learns about each replica that answers, itself included.
type replicaStatus struct {
	Index        int    `json:"index"`
	AppliedIndex uint64 `json:"applied_index"`
	IsLeader     bool   `json:"is_leader"`
	IsVoter      bool   `json:"is_voter"`
	HasHadLeader bool   `json:"has_had_leader"`
}

// joinGroup returns when the replica may take part in Raft, with its log ready.
func (g *Group) joinGroup(ctx context.Context) error {
	state := &g.log.State
	wasVoter := g.isVoter.Load()
	if !wasVoter {
		state.Fingerprint = "" // A restart must not restore the vote.
		if err := g.log.SaveState(); err != nil {
			return err
		}
	}
	logSampler := rate.Sometimes{Interval: logInterval}
	for err := g.catchUp(ctx); err != nil; err = g.catchUp(ctx) {
		if !wait.Sleep(ctx, joinRetryDelay) {
			return ctx.Err()
		}
		logSampler.Do(func() { g.Logger.Warn("waiting to join the other replicas", "reason", err) })
	}
	applied, err := g.StateMachine.LoadPosition()
	if err == nil && !wasVoter {
		err = g.renewFingerprint()
	}
	if err != nil {
		return err
	}
	if !wasVoter || applied.Term > state.Term {
		// The replica may have voted in this term. A vote for itself rules out a second one.
		state.Term = max(state.Term, applied.Term)
		state.Vote = g.Peers.getRaftID()
	}
	state.HasHadLeader = g.hasHadLeader.Load()
	g.applied.Store(applied)
	g.isVoter.Store(true)
	return g.log.ResumeAt(applied)
}

// catchUp copies the state that the replica needs before it votes.
func (g *Group) catchUp(ctx context.Context) error {
	statuses, queryErr := g.queryStatuses(ctx)
	if g.isVoter.Load() || canFormGroup(statuses, g.Peers.CountReplicas()) {
		newest := slices.MaxFunc(statuses, func(a, b replicaStatus) int { return cmp.Compare(a.AppliedIndex, b.AppliedIndex) })
		if newest.AppliedIndex == g.GetAppliedIndex() {
			return nil
		}
		return g.StateMachine.CopyState(ctx, newest.Index)
	}
	for _, status := range statuses {
		if status.IsLeader {
			return g.copyAfterBarrier(ctx, status.Index)
		}
	}
	return errors.Join(errors.New("this directory is new or a copy, so it needs a leader that the others have "+
		"elected; only the first start of all replicas needs none"), queryErr)
}

// canFormGroup reports whether the replicas must start from the newest of their directories, because too
// few of them can vote: at the first start, or after the directories were moved. It needs all of them. It
// refuses a mixture of used and new directories, in which a lost majority may have published more.
func canFormGroup(statuses []replicaStatus, replicaCount int) bool {
	voterCount := 0
	for _, status := range statuses {
		if status.HasHadLeader != statuses[0].HasHadLeader {
			return false
		}
		if status.IsVoter {
			voterCount++
		}
	}
	return len(statuses) == replicaCount && voterCount <= replicaCount/2
}

// copyAfterBarrier has the leader commit an entry without this replica, and then copies its state. That
// entry follows every one that this replica can have acknowledged and forgotten.
func (g *Group) copyAfterBarrier(ctx context.Context, leaderIndex int) error {
	// Of three replicas, both others acknowledge the entry, so neither is a candidate with a forgotten vote.
	// Of five, one can be, until its election times out.
	if g.Peers.CountReplicas() > 3 && !wait.Sleep(ctx, candidacyDurationMax) {
		return ctx.Err()
	}
	if err := g.Peers.Fetch(ctx, leaderIndex, barrierPath, func(io.Reader) error { return nil }); err != nil {
		return err
	}
	if err := g.StateMachine.CopyState(ctx, leaderIndex); err != nil {
		return err
	}
	g.hasHadLeader.Store(true)
	return nil
}

// queryStatuses returns the statuses that it has obtained, and an error if one is missing.
func (g *Group) queryStatuses(ctx context.Context) (statuses []replicaStatus, err error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var queries sync.WaitGroup
	var mutex sync.Mutex
	for _, index := range g.Peers.ListOtherIndexes() {
		queries.Go(func() {
			var status replicaStatus
			queryErr := g.Peers.Fetch(ctx, index, statusPath, func(body io.Reader) error {
				return json.NewDecoder(body).Decode(&status)
			})
			mutex.Lock()
			defer mutex.Unlock()
			err = errors.Join(err, queryErr)
			if queryErr == nil {
				statuses = append(statuses, status)
			}
		})
	}
	queries.Wait()
	return append(statuses, g.getStatus()), err
}

func (g *Group) getStatus() replicaStatus {
	leadership, _ := g.GetLeadership()
	return replicaStatus{
		Index: g.Peers.Index, AppliedIndex: g.GetAppliedIndex(), IsLeader: leadership != nil && leadership.IsLocal,
		IsVoter: g.isVoter.Load(), HasHadLeader: g.hasHadLeader.Load(),
	}
}

func (g *Group) serveStatus(writer http.ResponseWriter, _ *http.Request) {
	httpserve.WriteJSON(writer, http.StatusOK, g.getStatus())
}

func (g *Group) serveBarrier(writer http.ResponseWriter, _ *http.Request) {
	err := ErrLeadershipEnded
	if leadership, _ := g.GetLeadership(); leadership != nil && leadership.IsLocal {
		err = g.Commit(leadership, nil, func(position store.Position) error {
			return g.StateMachine.ApplyCommand(position, nil)
		})
	}
	if err != nil {
		httpserve.WriteError(writer, http.StatusServiceUnavailable, err.Error())
	}
}
