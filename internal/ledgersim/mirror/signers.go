package mirror

import (
	"context"
	"errors"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	signerQueryTimeout = 5 * time.Second
	// signerRefreshDelay bounds the rate of the queries while the mirror catches up, or while they fail.
	signerRefreshDelay = time.Second
)

// refreshSignerKeys follows custody's authority until ctx ends. It believes the upstream: the keys
// only select who goes first, and an upstream can delay any request anyway.
func (m *Mirror) refreshSignerKeys(ctx context.Context) {
	for m.headSignal.Receive(ctx) {
		if keys, err := m.fetchSignerKeys(ctx); err == nil {
			m.signerKeys.Store(&keys)
		} else {
			m.config.Logger.Debug("reading custody's keys failed", "error", err)
			m.headSignal.Send()
		}
		if !wait.Sleep(ctx, signerRefreshDelay) {
			return
		}
	}
}

func (m *Mirror) fetchSignerKeys(ctx context.Context) (keys []ledger.PublicKey, _ error) {
	ctx, cancel := context.WithTimeout(ctx, signerQueryTimeout)
	defer cancel()
	details, err := m.upstream.GetDetails(ctx)
	if err != nil {
		return nil, err
	}
	for _, address := range details.ListPrioritized() {
		account, err := m.upstream.GetAccountAt(ctx, address, m.feed.GetTip().GetHead().Height)
		if err != nil && !errors.Is(err, ledger.ErrNotFound) {
			return nil, err
		}
		keys = append(keys, account.ListKeys()...)
	}
	return keys, nil
}
