package node

import (
	"context"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/util/backoff"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

// headerBackoffMax is less than fetchBackoffMax, because the headers matter for only a few blocks after the ledger returns.
const headerBackoffMax = time.Second

// fetchEarlierBranches tells the controller of the forks before each state from which it continues. Without them,
// a node that starts during a stall reports syncing, and so serves no client, until later blocks rule out a fork.
func (r *recovery) fetchEarlierBranches(ctx context.Context) {
	for r.missingHeadersSignal.Receive(ctx) {
		for delay := time.Duration(0); wait.Sleep(ctx, delay); delay = backoff.ComputeNext(delay, fetchBackoffInitial, headerBackoffMax) {
			headers := r.steps.getControllerStatus().MissingHeaders
			if headers == (controller.HeaderRange{}) || r.savedHalt != nil {
				break
			}
			var branches []uint64
			ancestor := headers.Last
			if _, err := r.fetchAncestorHeader(ctx, &ancestor, headers.FirstHeight, func(header *ledger.Header) {
				branches = append(branches, header.Branch)
			}); err == nil {
				slices.Reverse(branches)
				r.steps.runStep(func() { r.steps.controller.SetEarlierBranches(headers, branches) })
				break
			}
		}
	}
}
