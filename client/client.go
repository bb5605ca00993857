package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/client/internal/transport"
	"github.com/kaldera-market/kaldera/client/internal/verify"
	"github.com/kaldera-market/kaldera/internal/util/httpclient"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/evmrpc"
	"github.com/kaldera-market/kaldera/proof"
)

const (
	// DefaultNodeURL is the API of the first node of a default devnet.
	DefaultNodeURL = "http://127.0.0.1:8700"

	transactionsPath    = "/v1/transactions"
	unconfirmedCountMax = 1 << 16
)

var (
	// ErrUnavailable means that no node could answer. The same call may succeed later.
	ErrUnavailable = nodepool.ErrUnavailable
	// ErrOverloaded means that the nodes refuse orders for load. No node holds the order. It wraps ErrUnavailable.
	ErrOverloaded = fmt.Errorf("%w for orders", ErrUnavailable)
)

// IsNotFound reports whether err is a node's answer that it has no such record.
func IsNotFound(err error) bool { return nodepool.HasCode(err, api.CodeNotFound) }

// Client calls the HTTP API of one or more nodes of an exchange. It is safe for concurrent use.
//
// When a node is unreachable, syncing, behind or overloaded, a call tries the others, and returns
// ErrUnavailable if all of them fail. Any other refusal is an *api.Error.
type Client struct {
	caller      nodepool.Caller
	connections *connections
	heightMin   uint64
	// trader is set if heightMin is the height that this Trader has observed.
	trader *Trader
	// handoverProof is the argument of WithHandoverProof.
	handoverProof []byte
	// networkID is zero unless the user has given it.
	networkID   ledger.Hash
	trustsNodes bool
	// evmEndpoint is nil unless the user has given one.
	evmEndpoint *evmrpc.Client
	// unconfirmedIDs holds the last transactions whose calls returned an *UnconfirmedError, and that have not failed since.
	unconfirmedIDs *lru.Cache[ledger.Hash, struct{}]
	rulesPolls     *rulesPollCache
}

// New returns a client of the nodes at nodeURLs, in order of preference. It performs no I/O.
func New(nodeURLs ...string) (*Client, error) {
	pool, err := nodepool.New(nodeURLs)
	if err != nil {
		return nil, err
	}
	unconfirmedIDs, err := lru.New[ledger.Hash, struct{}](unconfirmedCountMax)
	caller := nodepool.Caller{Pool: pool, HTTPClient: httpclient.New(), BodyBytesMax: nodepool.ResponseBytesMax, Timeout: nodepool.RequestTimeout}
	return &Client{caller: caller, connections: new(connections), unconfirmedIDs: unconfirmedIDs, rulesPolls: new(rulesPollCache)}, err
}

// WithMinHeight returns a view of c whose reads of the exchange reflect at least block height. Use
// it to read the effect of a transaction, because a failover may reach a node that lags.
func (c *Client) WithMinHeight(height uint64) *Client {
	view := *c
	view.heightMin = height
	return &view
}

// WithHTTPClient returns a view of c that sends its requests through httpClient, which must set no Timeout.
func (c *Client) WithHTTPClient(httpClient *http.Client) *Client {
	view := *c
	view.caller.HTTPClient, view.connections = httpClient, new(connections)
	return &view
}

// WithSharedConnections returns a view of c that uses the connections of other, which may list other nodes. The Traders of both then
// have one stream to each node, as those of one Client do. They share its credit, and verify each block's header once.
func (c *Client) WithSharedConnections(other *Client) *Client {
	view := *c
	view.caller.HTTPClient, view.connections = other.caller.HTTPClient, other.connections
	return &view
}

// connections is what the Senders of one or more Clients share.
type connections struct {
	streams transport.Streams
	// heads maps each network id to its *verify.Heads.
	heads sync.Map
	// catalogs maps each catalogKey to its *protocol.LatestCatalog.
	catalogs sync.Map
	// lastNetwork lets the Traders that connect together share one read, and its memory.
	lastNetwork atomic.Pointer[sharedNetwork]
}

func (c *connections) getHeads(networkID ledger.Hash, verifier *proof.Verifier) *verify.Heads {
	heads, _ := c.heads.LoadOrStore(networkID, verify.NewHeads(verifier))
	return heads.(*verify.Heads)
}

// readState reads a route that accepts min_height.
func readState[T any](ctx context.Context, c *Client, path string, query url.Values) (*T, error) {
	return readTarget[T](ctx, c, c.formatTarget(path, query))
}

func (c *Client) formatTarget(path string, query url.Values) string {
	if c.heightMin != 0 {
		query.Set("min_height", strconv.FormatUint(c.heightMin, 10))
	}
	if len(query) == 0 {
		return path
	}
	return path + "?" + query.Encode()
}

// readRecord is readState for one record. A not_found does not say whether its node is stale, so the status decides whether to ask another.
func readRecord[T any](ctx context.Context, c *Client, path string) (*T, error) {
	view := *c
	view.caller.ChecksAbsence = true
	return readState[T](ctx, &view, path, url.Values{})
}

func readTarget[T any](ctx context.Context, c *Client, target string) (*T, error) {
	response, err := nodepool.ReadPreferred(ctx, c.caller, target, func(response *T) bool { return !nodepool.GetAsOf(response).Stale })
	if err != nil && c.trader != nil {
		c.trader.lowerFalseHeight(ctx, c.heightMin, err)
	}
	return response, err
}

// post makes one attempt, so that its caller knows whether an earlier one may have had an effect.
func (c *Client) post(ctx context.Context, path string, body, response any) error {
	return c.caller.CallNode(ctx, c.caller.GetSelected(), nodepool.Call{Target: path, Body: body, Response: response})
}
