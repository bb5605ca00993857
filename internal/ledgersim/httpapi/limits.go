package httpapi

import (
	"cmp"
	"fmt"
	"net/netip"

	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// DefaultRequestsPerSecond admits 100 nodes and a load generator that share one address.
const DefaultRequestsPerSecond = 20_000

const (
	burstSeconds = 5
	// submissionBytesPerRequest sets a client's rate of submitted bytes from its rate of requests.
	submissionBytesPerRequest = 4 << 10
)

// Limits bounds what one client may ask of a server.
type Limits struct {
	RequestsPerSecond int
	// TrustedProxies lists the mirrors and reverse proxies whose X-Forwarded-For names the client.
	TrustedProxies []netip.Prefix
	// ListedClients lists the mirrors, gateways and old signers that go before other clients on the link.
	ListedClients []netip.Prefix
}

// ApplyDefaults fills the zero fields of l and validates it.
func (l *Limits) ApplyDefaults() error {
	const requestsPerSecondMax = 1_000_000_000
	l.RequestsPerSecond = cmp.Or(l.RequestsPerSecond, DefaultRequestsPerSecond)
	if l.RequestsPerSecond < 0 || l.RequestsPerSecond > requestsPerSecondMax {
		return fmt.Errorf("rate limit is %d requests a second, expected 1 to %d", l.RequestsPerSecond, requestsPerSecondMax)
	}
	return nil
}

func (l *Limits) newRequestLimiter() *httpserve.RateLimiter {
	return httpserve.NewRateLimiter(float64(l.RequestsPerSecond), burstSeconds*l.RequestsPerSecond)
}

// newSubmissionLimiter counts bytes, which bound the signatures to verify as well as the memory.
func (l *Limits) newSubmissionLimiter() *httpserve.RateLimiter {
	bytesPerSecond := submissionBytesPerRequest * l.RequestsPerSecond
	burstBytes := max(burstSeconds*bytesPerSecond, ledgerapi.SubmissionBytesMax)
	return httpserve.NewRateLimiter(float64(bytesPerSecond), burstBytes)
}

// HeaderBytesTypical is the size for which a request or a response is charged besides its body.
const HeaderBytesTypical = 256
