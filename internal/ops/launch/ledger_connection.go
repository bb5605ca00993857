package launch

import (
	"context"
	"errors"
	"time"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

// endpointTimeout is how long ConnectLedger waits for a silent URL before it tries the next.
const endpointTimeout = 5 * time.Second

// ConnectLedger returns a client that uses the first of urls that answers, and that answer.
func ConnectLedger(ctx context.Context, urls []string) (*ledgerhttp.Client, ledger.Info, error) {
	base, err := ledgerhttp.NewFailoverClient(urls...)
	if err != nil {
		return nil, ledger.Info{}, err
	}
	// A request that times out makes base use the next URL. The last request has base's own, longer timeout.
	for range len(urls) - 1 {
		attemptContext, cancel := context.WithTimeout(ctx, endpointTimeout)
		info, err := base.GetInfo(attemptContext)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) {
			return base, info, err
		}
	}
	info, err := base.GetInfo(ctx)
	return base, info, err
}
