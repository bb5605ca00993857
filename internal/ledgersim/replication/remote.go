package replication

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
)

const (
	statusPath       = "/raft/status"
	barrierPath      = "/raft/barrier"
	tailPath         = "/raft/tail"
	tailQuery        = "index=%d&term=%d"
	incarnationQuery = "index=%d&incarnation=%d"
	tailBytesMax     = 1 << 30
	statusTimeout    = 2 * time.Second
)

// remoteReplicas is the consensus.Remote that uses the routes below.
type remoteReplicas struct{ *Group }

// timedStatus is the answer at statusPath.
type timedStatus struct {
	consensus.Status
	// TimeMs is the sender's wall clock. A replica of release 4d932fe omits it.
	TimeMs int64 `json:"time_ms"`
}

func (r remoteReplicas) fetchJSON(ctx context.Context, index int, path string, result any) error {
	return r.Peers.Fetch(ctx, index, path, func(body io.Reader) error { return json.NewDecoder(body).Decode(result) })
}

func (r remoteReplicas) QueryStatuses(ctx context.Context) ([]consensus.Status, error) {
	return r.fetchStatuses(ctx, statusPath, nil)
}

func (r remoteReplicas) ExchangeIncarnations(ctx context.Context) error {
	announced := r.storage.SelectIncarnation(uint64(time.Now().UnixMilli()))
	statuses, queryErr := r.fetchStatuses(ctx, fmt.Sprintf(statusPath+"?"+incarnationQuery, r.Peers.Index, announced), nil)
	if err := r.storage.CheckIncarnation(announced, statuses); err != nil {
		return errors.Join(err, queryErr)
	}
	if err := r.checkLeaderTerm(ctx, statuses); err != nil {
		return err
	}
	return r.storage.CheckSharedHistory(statuses)
}

// checkLeaderTerm returns an error if a leader still commits in a term below that of this replica's last entry. Raft rules that out,
// so the majority has since been restored from backups, and this replica would win an election with abandoned blocks.
func (r remoteReplicas) checkLeaderTerm(ctx context.Context, statuses []consensus.Status) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	last := r.storage.GetStatus().Last
	for _, status := range statuses {
		if !status.IsLeader || status.Term == 0 || status.Term >= last.Term { // Release 4d932fe reports no term.
			continue
		}
		if barrier, err := r.CommitBarrier(ctx, status.Index); err == nil && barrier.Term < last.Term { // A deposed leader commits nothing.
			return consensus.NewDivergenceError(status.Index, last)
		}
	}
	return nil
}

// QueryAwaitsHeads reports whether this replica, or one that answers before ctx ends, has consensus.Watermark.AwaitsHeads set.
// Clients wait for the result, so it returns once a majority is confirmed in this replica's term. That majority's flags decide.
func (g *Group) QueryAwaitsHeads(ctx context.Context) bool {
	own := g.storage.GetStatus()
	hasMajority := func(statuses []consensus.Status) bool {
		confirmedCount := 1
		for _, status := range statuses {
			if status.IsConfirmed && status.Term == own.Term {
				confirmedCount++
			}
		}
		return confirmedCount > g.Peers.CountReplicas()/2
	}
	statuses, _ := remoteReplicas{g}.fetchStatuses(ctx, statusPath, hasMajority) // A minority may be down.
	return slices.ContainsFunc(append(statuses, own), func(status consensus.Status) bool { return status.AwaitsHeads })
}

// fetchStatuses cancels the remaining queries once isSufficient, which may be nil, returns true for the answers so far.
func (r remoteReplicas) fetchStatuses(
	ctx context.Context, path string, isSufficient func([]consensus.Status) bool,
) (statuses []consensus.Status, err error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var queries sync.WaitGroup
	var mutex sync.Mutex
	for _, index := range r.Peers.ListOtherIndexes() {
		queries.Go(func() {
			var status timedStatus
			queryErr := r.fetchJSON(ctx, index, path, &status)
			mutex.Lock()
			defer mutex.Unlock()
			err = errors.Join(err, queryErr)
			if queryErr == nil {
				statuses = append(statuses, status.Status)
			}
			if isSufficient != nil && isSufficient(statuses) {
				cancel()
			}
			if queryErr == nil && status.TimeMs != 0 {
				r.clock.recordPeerTime(index, status.TimeMs, time.Since(r.startTime))
			}
		})
	}
	queries.Wait()
	return statuses, err
}

func (r remoteReplicas) CommitBarrier(ctx context.Context, index int) (barrier store.Position, err error) {
	err = r.fetchJSON(ctx, index, barrierPath, &barrier)
	if err == io.EOF { //nolint:errorlint // A wrapped io.EOF is a failed connection.
		return barrier, nil // A leader of release 4d932fe commits the entry and answers with an empty body.
	}
	return barrier, err
}

func (r remoteReplicas) FetchTail(ctx context.Context, index int, previous store.Position) ([]*raftpb.Entry, error) {
	var tail raftpb.Message
	err := r.Peers.Fetch(ctx, index, fmt.Sprintf(tailPath+"?"+tailQuery, previous.Index, previous.Term), func(body io.Reader) error {
		encoded, err := io.ReadAll(io.LimitReader(body, tailBytesMax))
		return errors.Join(err, proto.Unmarshal(encoded, &tail))
	})
	return tail.Entries, err
}

func (g *Group) serveStatus(writer http.ResponseWriter, request *http.Request) {
	var announced consensus.Incarnations
	var index, incarnation uint64
	if _, err := fmt.Sscanf(request.URL.RawQuery, incarnationQuery, &index, &incarnation); err == nil && index < uint64(len(announced)) {
		announced[index] = incarnation
	}
	if err := g.storage.SaveIncarnations(announced); err != nil {
		httpserve.WriteError(writer, http.StatusInternalServerError, err.Error())
		return
	}
	httpserve.WriteJSON(writer, http.StatusOK, timedStatus{g.storage.GetStatus(), time.Now().UnixMilli()})
}

func (g *Group) serveBarrier(writer http.ResponseWriter, _ *http.Request) {
	var barrier store.Position
	err := ErrLeadershipEnded
	if leadership, _ := g.GetLeadership(); leadership != nil && leadership.IsLocal {
		err = g.Commit(leadership, nil, func(position store.Position) error {
			barrier = position
			return g.StateMachine.ApplyCommand(position, nil)
		})
	}
	if err != nil {
		httpserve.WriteError(writer, http.StatusServiceUnavailable, err.Error())
		return
	}
	httpserve.WriteJSON(writer, http.StatusOK, barrier)
}

func (g *Group) serveTail(writer http.ResponseWriter, request *http.Request) {
	encoded, err := g.encodeTail(request.URL.RawQuery)
	if err != nil {
		httpserve.WriteError(writer, http.StatusConflict, err.Error())
		return
	}
	_, _ = writer.Write(encoded) // The requester detects a partial body and retries.
}

func (g *Group) encodeTail(query string) ([]byte, error) {
	var previous store.Position
	if _, err := fmt.Sscanf(query, tailQuery, &previous.Index, &previous.Term); err != nil {
		return nil, fmt.Errorf("parse query %.80q: %w", query, err)
	}
	entries, err := g.storage.ExportTail(previous)
	if err != nil {
		return nil, err
	}
	return proto.Marshal(&raftpb.Message{Entries: entries})
}
