package node

import (
	"context"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const custodyPriorityRefreshInterval = 30 * time.Second

// watchCustodyPriority runs until ctx ends. A handover of a spare priority account, or `ledger run --witness`, moves the
// priority while the node runs. The metric keeps its value while getDetails fails.
func (p *process) watchCustodyPriority(ctx context.Context, getDetails func(context.Context) (ledgerapi.Details, error)) {
	for wait.Sleep(ctx, custodyPriorityRefreshInterval) {
		requestCtx, cancel := context.WithTimeout(ctx, custodyPriorityRefreshInterval)
		if details, err := getDetails(requestCtx); err == nil {
			p.recordCustodyPriority(&details)
		}
		cancel()
	}
}

func (p *process) recordCustodyPriority(details *ledgerapi.Details) {
	p.metrics.custodyPriority.Set(convertBool(len(details.Claimants) == 0 && slices.Contains(details.ListPrioritized(), p.genesis.Custody.Address)))
}
