package replication

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	statusPath            = "/raft/status"
	barrierPath           = "/raft/barrier"
	tailPath              = "/raft/tail"
	tailQuery             = "index=%d&term=%d"
	announcementParameter = "announcement"
	tailBytesMax          = 1 << 30
	statusTimeout         = 2 * time.Second
)

// remoteReplicas is the consensus.Remote that uses the routes below.
type remoteReplicas struct{ *Group }

// timedStatus is the answer at statusPath.
type timedStatus struct {
	consensus.Status
	// TimeMs is the sender's wall clock.
	TimeMs    int64 `json:"time_ms"`
	IsDiskLow bool  `json:"is_disk_low,omitempty"`
}

func (r remoteReplicas) fetchJSON(ctx context.Context, index int, path string, result any) error {
	return r.Peers.Fetch(ctx, index, path, func(body io.Reader) error { return json.NewDecoder(body).Decode(result) })
}

func buildStatusPath(announcement consensus.Announcement) string {
	announcement.Members.RemovedAddresses = nil // The recipient needs only the members.
	encoded, _ := json.Marshal(announcement)    // No field can fail to encode.
	return statusPath + "?" + url.Values{announcementParameter: {string(encoded)}}.Encode()
}

func (r remoteReplicas) QueryStatuses(
	ctx context.Context, recipients []ledgerapi.Replica, announcement consensus.Announcement,
) (statuses []consensus.Status, err error) {
	path := buildStatusPath(announcement)
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var queries sync.WaitGroup
	var mutex sync.Mutex
	for _, recipient := range recipients {
		queries.Go(func() {
			var status timedStatus
			index := recipient.Index
			queryErr := r.Peers.FetchAddress(ctx, recipient.Address, path, func(body io.Reader) error { return json.NewDecoder(body).Decode(&status) })
			if queryErr == nil && status.Index != index {
				queryErr = fmt.Errorf("replica %s has index %d, expected %d", recipient.Address, status.Index, index)
			} else if queryErr == nil && len(status.Memberships) == 0 {
				queryErr = fmt.Errorf("replica %s reports no membership; upgrade it to 0.5.0 first", recipient.Address)
			}
			mutex.Lock()
			defer mutex.Unlock()
			err = errors.Join(err, queryErr)
			if queryErr == nil {
				statuses = append(statuses, status.Status)
				r.links[index].isDiskLow.Store(status.IsDiskLow)
			}
			if queryErr == nil && r.Peers.GetMembers().IsVoter(index) {
				r.clock.recordPeerTime(index, status.TimeMs, time.Since(r.startTime))
			}
		})
	}
	queries.Wait()
	return statuses, err
}

func (r remoteReplicas) CommitBarrier(ctx context.Context, index int) (barrier store.Position, err error) {
	err = r.fetchJSON(ctx, index, barrierPath, &barrier)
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
	var announcement consensus.Announcement
	if err := json.Unmarshal([]byte(request.URL.Query().Get(announcementParameter)), &announcement); err != nil {
		httpserve.WriteError(writer, http.StatusBadRequest, "the query has no valid announcement; a replica before 0.5.0 sends none")
		return
	}
	if err := g.storage.ReceiveAnnouncement(announcement); err != nil {
		httpserve.WriteError(writer, http.StatusInternalServerError, err.Error())
		return
	}
	httpserve.WriteJSON(writer, http.StatusOK, timedStatus{g.storage.GetStatus(), time.Now().UnixMilli(), g.Disk.GetUsage().IsLow})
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
