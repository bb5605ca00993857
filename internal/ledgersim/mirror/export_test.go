package mirror

import (
	"context"
	"time"

	"github.com/kaldera-market/kaldera/ledger"
)

func (m *Mirror) ListSignerKeys() []ledger.PublicKey { return *m.signerKeys.Load() }

// NewFailbackCheck returns the check that Run repeats, for a test that supplies the time.
func (m *Mirror) NewFailbackCheck() func(context.Context, time.Time) {
	return (&upstreamFailback{mirror: m}).checkUpstream
}

func (m *Mirror) GetUpstreamURL() string { return m.upstream.GetActiveURL() }

func (m *Mirror) SetSignerKeys(keys ...ledger.PublicKey) { m.signerKeys.Store(&keys) }
