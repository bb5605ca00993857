package verify

import (
	"cmp"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/proof"
)

// Heads keeps the newest header that the ledger's producer has signed. A node can withhold newer ones, but cannot overstate a
// height or a time. It is safe for concurrent use.
type Heads struct {
	verifier *proof.Verifier

	mutex sync.Mutex
	// newest was verified at receiptTime, which is zero if there is none.
	newest      ledger.Header
	receiptTime time.Time
}

// NewHeads returns the Heads of verifier's network. With a nil verifier, it accepts no header.
func NewHeads(verifier *proof.Verifier) *Heads { return &Heads{verifier: verifier} }

// GetVerifier returns the argument of NewHeads.
func (h *Heads) GetVerifier() *proof.Verifier { return h.verifier }

// Observe ignores a signedHeader that is invalid or not newer, and verifies the signature of each head only once.
func (h *Heads) Observe(signedHeader []byte) {
	if h.verifier == nil || len(signedHeader) == 0 {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	claimed, err := ledger.DecodeHeader(signedHeader)
	if err != nil || (!h.receiptTime.IsZero() && !isNewer(&claimed, &h.newest)) {
		return
	}
	if header, err := h.verifier.VerifyHead(signedHeader); err == nil {
		h.newest, h.receiptTime = header, time.Now()
	}
}

// isNewer compares the handovers first, so that no header of a retired key hides them.
func isNewer(header, other *ledger.Header) bool {
	return cmp.Or(cmp.Compare(header.GetFinalHandovers().Len(), other.GetFinalHandovers().Len()),
		cmp.Compare(header.GetEpoch(), other.GetEpoch()), cmp.Compare(header.Height, other.Height)) > 0
}

// GetNewest returns the newest header, which is zero unless found.
func (h *Heads) GetNewest() (header ledger.Header, found bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.newest, !h.receiptTime.IsZero()
}

// GetTimeMs returns the Unix time from which a deadline counts: now, unless the newest header shows that this clock is behind.
func (h *Heads) GetTimeMs(now time.Time) uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	timeMs := uint64(max(now.UnixMilli(), 0))
	if h.receiptTime.IsZero() {
		return timeMs
	}
	return max(timeMs, h.newest.TimestampMs+uint64(max(now.Sub(h.receiptTime).Milliseconds(), 0)))
}
