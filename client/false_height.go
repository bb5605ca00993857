package client

import (
	"context"
	"errors"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
)

// currentLagBlocksMax exceeds the lag of a live node that is not stale.
const currentLagBlocksMax = 20

// verifiesHeights reports whether a signed header bounds the heights that nodes claim. A node without a descriptor sends no headers,
// and on an EVM chain no client can verify one.
func (t *Trader) verifiesHeights() bool {
	return t.sender.verifier != nil && !t.network.ChainID.IsEVM()
}

// lowerFalseHeight follows a read at heightMin that has failed with readErr. If that height was a node's word, no node has it, and a
// current node is far below it, later reads need only that node's block.
func (t *Trader) lowerFalseHeight(ctx context.Context, heightMin uint64, readErr error) {
	unavailable, isUnavailable := errors.AsType[*nodepool.UnavailableError](readErr)
	if !isUnavailable || t.verifiesHeights() ||
		!slices.ContainsFunc(unavailable.Failures, func(failure error) bool { return nodepool.HasCode(failure, api.CodeBehind) }) {
		return
	}
	status, err := t.client.GetStatus(ctx)
	if err != nil || status.State != api.StateLive || status.Stale || status.Height+currentLagBlocksMax >= heightMin {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.observedHeight >= heightMin {
		t.observedHeight = max(status.Height, t.client.heightMin)
	}
}
