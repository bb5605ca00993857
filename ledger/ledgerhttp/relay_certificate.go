package ledgerhttp

import (
	"context"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// CertifyRelay gives a deriver the certificate of each of keys that it lacks.
func (c *Client) CertifyRelay(ctx context.Context, chainID ledger.ChainID, keys []*ledger.PrivateKey) error {
	status, err := getJSON[ledgerapi.RelayStatus](ctx, c, ledgerapi.RelayPath)
	if err != nil {
		return err
	}
	var certificates []ledger.Signature
	for _, key := range keys {
		if !slices.Contains(status.CertifiedKeys, key.PublicKey()) {
			certificates = append(certificates, key.Sign(ledgerapi.ComputeRelayDigest(chainID, status.Address)))
		}
	}
	if len(certificates) > 0 {
		_, err = postJSON[ledgerapi.RelayStatus](ctx, c, ledgerapi.RelayPath, certificates)
	}
	return err
}
