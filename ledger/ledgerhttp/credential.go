package ledgerhttp

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

type signingKeysKey struct{}

// WithSigningKeys returns a context whose requests carry a ledgerapi.Credential of keys. A signer uses it for
// custody's transactions and its own, and never for those that it forwards for traders.
func WithSigningKeys(ctx context.Context, keys []*ledger.PrivateKey) context.Context {
	return context.WithValue(ctx, signingKeysKey{}, keys)
}

// NewSigningClient is NewClient for a signer, whose credentials are then valid only on the ledger with chainID.
func NewSigningClient(baseURL string, chainID ledger.ChainID) (*Client, error) {
	client, err := NewClient(baseURL)
	if err == nil {
		client.chainID = chainID
	}
	return client, err
}

func (c *Client) addCredential(request *http.Request, path string) {
	if keys, _ := request.Context().Value(signingKeysKey{}).([]*ledger.PrivateKey); len(keys) > 0 {
		line := ledgerapi.RequestLine{ChainID: c.chainID, Method: request.Method, URI: path, BodyBytes: request.ContentLength}
		request.Header.Set(ledgerapi.CredentialHeader, ledgerapi.SignCredential(c.credentialClock.advanceTime(time.Now()), line, keys).Encode())
	}
}

// credentialClock does not go back with the machine's clock, because a replica refuses a credential that is much older than
// others of its key. It is safe for concurrent use.
type credentialClock struct {
	mutex  sync.Mutex
	lastNs int64
}

// advanceTime returns now, or a time just after its last result. It forgets a result that no replica would accept at now.
func (c *credentialClock) advanceTime(now time.Time) time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if lead := time.Duration(c.lastNs - now.UnixNano()); lead >= 0 && lead < ledgerapi.CredentialLifetime {
		c.lastNs++
	} else {
		c.lastNs = now.UnixNano()
	}
	return time.Unix(0, c.lastNs)
}
