package service

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/feed"
	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const lostHeadsPath = "/replica/lost-heads"

// failUnlessLossAccepted stops the replica, also across restarts, with the error loss. last is the last verified header of heads.
func (r *replica) failUnlessLossAccepted(loss error, heads ledgerapi.SignedHeads, last ledger.Header, objectionTime time.Time) {
	if isAccepted, err := r.isLossAccepted(last, objectionTime); !isAccepted {
		encoded, _ := json.Marshal(heads) // No field can fail to encode.
		r.group.Fail(errors.Join(loss, err, r.directory.SaveFile(datadir.LostHeadsFileName, encoded)))
	}
}

// broadcastLostHeads sends the stored proof once to every other replica. A majority would otherwise remain, and whoever
// showed the proof may never reach its next leader.
func (r *replica) broadcastLostHeads() {
	heads, err := LoadSignedHeads(r.directory.JoinPath(datadir.LostHeadsFileName))
	if err != nil {
		r.config.Logger.Warn("cannot send the lost heads to the other replicas", "error", err)
		return
	}
	body, _ := json.Marshal(heads) // No field can fail to encode.
	ctx, cancel := context.WithTimeout(context.Background(), ownHeadsTimeout)
	defer cancel()
	var requests sync.WaitGroup
	for _, index := range r.peers.ListOtherIndexes() {
		requests.Go(func() { r.sendHeads(ctx, index, lostHeadsPath, body) })
	}
	requests.Wait()
}

// showLostHeads shows the stored proof to the present leader, whose majority may have missed broadcastLostHeads.
// No follower gets it at lostHeadsPath, because by now one may only lag behind a recovered chain.
func (r *replica) showLostHeads(ctx context.Context) {
	defer r.peers.Close()
	heads, err := LoadSignedHeads(r.directory.JoinPath(datadir.LostHeadsFileName))
	if err != nil {
		r.config.Logger.Warn("cannot show the lost heads to the leader", "error", err)
		return
	}
	r.showHeadsToLeader(ctx, heads)
}

// postLostHeads handles broadcastLostHeads. Only a leader can compare the heads with a current chain, and one has done so.
func (r *replica) postLostHeads(request *http.Request) (none struct{}, err error) {
	heads, err := httpapi.DecodeJSONRequest[ledgerapi.SignedHeads](request)
	if err != nil {
		return none, err
	}
	headers, err := heads.Verify(r.genesis.ChainID, r.genesis.ProducerKey)
	if err != nil {
		return none, httpapi.NewBadRequest(err)
	}
	// A replica that has those blocks may be the one to recover from.
	if loss := r.feed.CheckHeads(r.feed.GetTip(), headers); errors.Is(loss, feed.ErrLostBlocks) {
		// The leader may have needed this long to decide and to send the heads.
		objectionTime := time.Now().Add(-acceptedLossesTimeout - ownHeadsTimeout)
		r.failUnlessLossAccepted(fmt.Errorf("the leader has exited: %w", loss), heads, headers[len(headers)-1], objectionTime)
	}
	return none, nil
}
