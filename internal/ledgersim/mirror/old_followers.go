package mirror

import (
	"context"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

// oldFollowerReportInterval is far below blockserver.OldFollowerMemory, so that a few lost reports do no harm.
const oldFollowerReportInterval = 2 * time.Second

// reportOldFollowers keeps the ledger from switching to header version 2 while one of the mirror's own followers could not
// decode it. It returns after the switch, or when ctx ends.
func (m *Mirror) reportOldFollowers(ctx context.Context) {
	for m.feed.GetTip().GetHead().Version() == ledger.Version1 && wait.Sleep(ctx, oldFollowerReportInterval) {
		if m.oldFollowers.FindClient(time.Now()) != "" {
			_ = m.upstream.ReportOldFollower(ctx) // Run logs an upstream that fails.
		}
	}
}
