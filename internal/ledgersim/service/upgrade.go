package service

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/blockserver"
	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	// followersPath is served to replicas. One that cannot decode header version 2 lacks the route.
	followersPath    = "/followers"
	followersTimeout = 3 * time.Second
)

// followerStatus is what one replica knows about the readers of its block streams.
type followerStatus struct {
	// OldClient names one that cannot decode header version 2, if there is one.
	OldClient string `json:"old_client"`
	// UnknownMs is the time that followers still have to reconnect after the replica's start.
	UnknownMs int64 `json:"unknown_ms"`
}

func (r *replica) getFollowerStatus(*http.Request) (followerStatus, error) {
	now := time.Now()
	unknown := max(0, blockserver.OldFollowerMemory-now.Sub(r.startTime))
	return followerStatus{OldClient: r.oldFollowers.FindClient(now), UnknownMs: unknown.Milliseconds()}, nil
}

// postUpgrade switches the chain to header version 2 with one extra block. That block is the only record of the switch, so
// replication, restarts, copies and forks keep it like any other. If its commit fails, nothing has changed.
func (b *blockProducer) postUpgrade(request *http.Request) (ledger.BlockRef, error) {
	body, err := httpapi.DecodeJSONRequest[ledgerapi.UpgradeRequest](request)
	if err != nil {
		return ledger.BlockRef{}, err
	}
	if producer := b.replica.getProducerPublicKey(); !body.IsSignedBy(b.replica.genesis.ChainID, producer) {
		return ledger.BlockRef{}, httpapi.NewStatusError(http.StatusForbidden, "the request is not signed by producer %s", producer)
	}
	if head := b.replica.feed.GetTip().GetHead(); head.Version() == ledger.Version2 {
		return head.Ref(), nil
	}
	for _, member := range b.replica.peers.GetMembers().List {
		if err := b.replica.checkUpgradeReadiness(request.Context(), member.Index, body.IsForced); err != nil {
			return ledger.BlockRef{}, err
		}
	}
	extension, err := b.extendChain(func(current *ledgersim.Ledger, timestampMs uint64) (ledgersim.Extension, error) {
		current.UpgradeHeaders()
		return current.ExtendChain(timestampMs), nil
	})
	if err != nil {
		return ledger.BlockRef{}, err
	}
	head := extension.Branch[len(extension.Branch)-1]
	b.replica.config.Logger.Info("switched to header version 2", "height", head.Height, "is_forced", body.IsForced)
	return head.Ref(), nil
}

// checkUpgradeReadiness returns why a version 2 block could strand the replica at index, or one of its followers.
func (r *replica) checkUpgradeReadiness(ctx context.Context, index int, ignoresFollowers bool) (err error) {
	status, _ := r.getFollowerStatus(nil)
	if index != r.peers.Index {
		ctx, cancel := context.WithTimeout(ctx, followersTimeout)
		defer cancel()
		err = r.peers.Fetch(ctx, index, followersPath, func(body io.Reader) error { return json.NewDecoder(body).Decode(&status) })
	}
	switch {
	case err != nil:
		r.config.Logger.Warn("a replica did not confirm that it can decode header version 2", "index", index, "error", err)
		return httpapi.NewStatusError(http.StatusConflict, "replica %d is stopped or runs an earlier release; upgrade and start it", index)
	case ignoresFollowers:
		return nil
	case status.OldClient != "":
		return httpapi.NewStatusError(http.StatusConflict,
			"%s follows replica %d with an earlier release, or is a mirror with such a follower; upgrade it, and retry after a minute",
			status.OldClient, index)
	case status.UnknownMs > 0:
		return httpapi.NewStatusError(http.StatusConflict, "replica %d has just started, so its followers are unknown; retry in %d s",
			index, 1+status.UnknownMs/1000)
	default:
		return nil
	}
}
