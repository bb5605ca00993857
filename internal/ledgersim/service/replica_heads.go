package service

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/feed"
	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	ownHeadsRetryDelay = 500 * time.Millisecond
	// ownHeadsTimeout covers the first commit of a leader whose first message has revealed the divergence.
	ownHeadsTimeout = 5 * time.Second
)

// reportOwnHeads lets a replica stop a leader that lacks its blocks, as a node can. Such a replica usually
// waits for a copy that is refused, or exits with consensus.ErrDiverged or errReplayFailed. reportOwnHeads returns after the group has stopped.
func (r *replica) reportOwnHeads() {
	lifetime := r.group.Lifetime()
	for wait.Sleep(lifetime, ownHeadsRetryDelay) {
		// Following a leader proves nothing, because two branches can have equal terms.
		leadership, _ := r.group.GetLeadership()
		if isChecked := (leadership != nil && leadership.IsLocal) || r.showOwnHeads(lifetime); isChecked && leadership != nil {
			break
		}
	}
	<-lifetime.Done()
	if cause := context.Cause(lifetime); errors.Is(cause, consensus.ErrDiverged) || errors.Is(cause, errReplayFailed) {
		r.showOwnHeads(context.Background())
		r.peers.Close()
	} else if errors.Is(cause, feed.ErrLostBlocks) {
		r.broadcastLostHeads()
		r.peers.Close()
	}
}

// showOwnHeads is showHeadsToLeader for the newest signed headers.
func (r *replica) showOwnHeads(ctx context.Context) (isChecked bool) {
	tip := r.feed.GetTip()
	heads, err := r.feed.LoadHeads(tip, tip.GetHead().Height)
	if err != nil {
		r.config.Logger.Warn("cannot load the signed heads for the leader", "error", err)
		return false
	}
	return r.showHeadsToLeader(ctx, heads)
}

// showHeadsToLeader sends heads to every other replica, until a leader has checked them or ownHeadsTimeout passes.
func (r *replica) showHeadsToLeader(ctx context.Context, heads ledgerapi.SignedHeads) (isChecked bool) {
	body, _ := json.Marshal(heads) // No field can fail to encode.
	ctx, cancel := context.WithTimeout(ctx, ownHeadsTimeout)
	defer cancel()
	var requests sync.WaitGroup
	var hasVerdict atomic.Bool
	for _, index := range r.peers.ListOtherIndexes() {
		requests.Go(func() {
			defer cancel()
			for !r.sendHeads(ctx, index, httpapi.HeadsPath, body) {
				if !wait.Sleep(ctx, ownHeadsRetryDelay) {
					return
				}
			}
			hasVerdict.Store(true)
		})
	}
	requests.Wait()
	return hasVerdict.Load()
}

// sendHeads reports whether the replica at index has checked the ledgerapi.SignedHeads in body. At httpapi.HeadsPath, only a leader does.
func (r *replica) sendHeads(ctx context.Context, index int, path string, body []byte) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, r.peers.GetURL(index).String()+path, bytes.NewReader(body))
	if err != nil {
		return false
	}
	response, err := httpapi.FetchResponse(r.peers, request)
	return err == nil && (response.StatusCode == http.StatusOK || response.StatusCode == http.StatusConflict)
}
