package ledgerhttp

import (
	"context"
	"net/http"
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
		request.Header.Set(ledgerapi.CredentialHeader, ledgerapi.SignCredential(time.Now(), line, keys).Encode())
	}
}
