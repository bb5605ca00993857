package render

import (
	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/node/history"
)

// RenderDeferredPayout converts a payout whose coins are still in the custody contract.
func (r Renderer) RenderDeferredPayout(queued history.Payout, deferral *payout.Deferral) api.Payout {
	rendered := r.RenderQueuedPayout(queued)
	rendered.Status, rendered.BatchID = api.PayoutAccepted, deferral.BatchID
	if deferral.RefusedHeight != 0 {
		rendered.Status = api.PayoutRefused
	}
	return rendered
}
