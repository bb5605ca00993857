package client

import (
	"context"
	"encoding/json"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/protocol"
)

// A genesis takes about 100 bytes for each trader.
const (
	genesisBytesMax = 1 << 30
	genesisTimeout  = 2 * time.Minute
)

// GetGenesis returns the validated genesis that a node runs. Compare its hash with the published one.
func (c *Client) GetGenesis(ctx context.Context) (*protocol.Genesis, error) {
	view := *c
	view.caller.BodyBytesMax, view.caller.Timeout = genesisBytesMax, genesisTimeout
	encoded, err := readTarget[json.RawMessage](ctx, &view, "/v1/genesis")
	if err != nil {
		return nil, err
	}
	return protocol.DecodeGenesis(*encoded)
}

// ListAttestations returns a node's own attestations of the final blocks from fromHeight on, oldest first.
func (c *Client) ListAttestations(
	ctx context.Context, fromHeight uint64, page PageRequest,
) (*api.Page[protocol.Attestation], error) {
	query := setQuery(page.encodeQuery(), "from_height", fromHeight)
	return readTarget[api.Page[protocol.Attestation]](ctx, c, "/v1/attestations?"+query.Encode())
}
