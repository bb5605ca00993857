package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/client/internal/verify"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/proof"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// ReceiptRulesVersion is the first rules version with receipts.
	ReceiptRulesVersion = 5
	// testChainIDPrefix starts the chain id of a devnet or a scenario, whose keys are public.
	testChainIDPrefix = "kaldera-test-"
)

var (
	// ErrNetworkIDRequired means that a payment was not sent, because a remote node could name its own custody. See WithNetworkID.
	ErrNetworkIDRequired = errors.New("a payment through a remote node needs the network id")
	// ErrOutdatedRules means that a call needs a later rules version than the network runs. Nothing was sent.
	ErrOutdatedRules = errors.New("the network's rules are too old")
)

// WithNetworkID returns a view of c that uses only the network with that id, and verifies every payment against it. Take the id
// from the network's operators, never from a remote node. Without one, only nodes on this machine can carry payments.
func (c *Client) WithNetworkID(id ledger.Hash) *Client {
	view := *c
	view.networkID = id
	view.caller.Network = nodepool.ExpectedNetwork{ID: id, Verify: func(network *api.Network) error {
		_, err := view.verifyNetwork(network)
		return err
	}}
	return &view
}

// WithHandoverProof returns a view of c that knows the handovers of the producer key in a stored result of Trader.GetHandoverProof.
// No node can then hide them, and pass off a retired key's receipt for a new transaction, or its proof of a balance.
func (c *Client) WithHandoverProof(signedHeader []byte) *Client {
	view := *c
	view.handoverProof = signedHeader
	return &view
}

// GetHandoverProof returns a signed header that shows every final handover of the producer key that t has seen, or nil without one.
func (t *Trader) GetHandoverProof() []byte {
	_, signedHeader := t.sender.getHandovers()
	return signedHeader
}

func (s *Sender) getHandovers() (_ ledger.Handovers, signedHeader []byte) {
	if s.verifier == nil {
		return "", nil
	}
	return s.verifier.GetHandovers()
}

// WithTrustedNodes returns a view of c that treats its nodes like nodes on this machine: they supply the network id, and their
// word counts where they have no receipt, as before rules version 5. Such a node can misreport a payment and misdirect a deposit.
func (c *Client) WithTrustedNodes() *Client {
	view := *c
	view.trustsNodes = true
	return &view
}

// IsLoopback reports whether every node of c is on this machine.
func (c *Client) IsLoopback() bool { return c.caller.IsLoopback() }

// acceptsNodeWord reports whether a node's statement may stand in for a receipt or a header that it does not have.
func (c *Client) acceptsNodeWord() bool { return c.trustsNodes || c.networkID.IsZero() }

// GetNetwork returns the chain id, custody address, assets, markets and parameters. All but the parameters are verified against the
// id of WithNetworkID; if no node serves that network, the error is ErrOtherExchange. With that id, the catalog has a listed
// token or market only once a receipt proves it.
func (c *Client) GetNetwork(ctx context.Context) (*api.Network, error) {
	network, err := nodepool.ReadPreferred(ctx, c.caller.WithoutNetworkCheck(), c.formatTarget(nodepool.NetworkPath, url.Values{}), func(network *api.Network) bool {
		_, err := c.verifyNetwork(new(*network))
		return err == nil && !network.Stale
	})
	if err != nil {
		return nil, err
	}
	claimedEntryCount := network.Catalog.CountEntries()
	verifier, err := c.verifyNetwork(network)
	if err != nil {
		return nil, err
	}
	if !c.acceptsNodeWord() {
		latest := c.getLatestCatalog(network.NetworkID, verifier)
		c.proveListings(ctx, latest, verifier, claimedEntryCount)
		network.Catalog = *latest.Get()
	}
	return network, nil
}

// verifyNetwork overwrites the fields of network that its descriptor holds.
func (c *Client) verifyNetwork(network *api.Network) (*proof.Verifier, error) {
	if len(network.Descriptor) == 0 {
		return nil, fmt.Errorf("%w: the node has no network id; upgrade it to 0.5.0 or later", ErrOutdatedRules)
	}
	id := cmp.Or(c.networkID, network.NetworkID)
	verifier, err := proof.OpenNetwork(id, network.Descriptor, c.handoverProof, network.SignedHead)
	if err != nil {
		return nil, fmt.Errorf("%w: %s", ErrOtherExchange, err.Error())
	}
	described, latest := verifier.Network(), c.getLatestCatalog(id, verifier)
	if c.acceptsNodeWord() {
		latest.ObserveClaim(&network.Catalog)
	}
	c.caller.SetProfile(described.Profile)
	c.caller.SetGenesisHash(id, described.GenesisHash)
	network.NetworkID, network.ChainID, network.GenesisHash = id, described.ChainID, described.GenesisHash
	network.StartHeight, network.CustodyAddress, network.Catalog = described.StartHeight, described.CustodyAddress, *latest.Get()
	return verifier, nil
}

// checkNetworkIDKnown returns ErrNetworkIDRequired unless the id of c comes from the user, or from nodes that the user trusts.
func (c *Client) checkNetworkIDKnown(network *api.Network) error {
	if c.networkID.IsZero() && !c.trustsNodes && !c.IsLoopback() {
		return fmt.Errorf("%w, so nothing was sent; the node claims to serve chain %q", ErrNetworkIDRequired, network.ChainID)
	}
	return nil
}

// checkReceiptsAvailable returns an error if operations need a receipt that the Trader could not verify.
func (t *Trader) checkReceiptsAvailable(ctx context.Context, operations []ledger.Operation) error {
	switch {
	case !t.options.RequireReceipts && !verify.HasPayment(operations):
		return nil
	case !t.client.acceptsNodeWord():
		return t.checkRulesVersion(ctx, ReceiptRulesVersion, "a verified payment")
	case t.options.Confirmation != ConfirmFinal && strings.HasPrefix(string(t.network.ChainID), testChainIDPrefix):
		return nil // A signature for a test chain moves nothing on any other, and the call reports nothing as final.
	default:
		return t.client.checkNetworkIDKnown(t.network)
	}
}

// checkRulesVersion returns ErrOutdatedRules unless some node reports at least versionMin, which purpose needs. A version never falls.
func (t *Trader) checkRulesVersion(ctx context.Context, versionMin uint64, purpose string) error {
	if max(t.rulesVersion.Load(), getRulesVersion(t.network)) >= versionMin {
		return nil
	}
	network, err := nodepool.ReadPreferred(ctx, t.getRetryingClient().caller, nodepool.NetworkPath,
		func(network *api.Network) bool { return getRulesVersion(network) >= versionMin })
	if err != nil {
		return err
	}
	version := getRulesVersion(network)
	if t.rulesVersion.Store(version); version < versionMin {
		return fmt.Errorf("%w: %s needs version %d, but the network runs version %d; nothing was sent", ErrOutdatedRules, purpose, versionMin, version)
	}
	return nil
}

// getRulesVersion returns 0 if network names no valid version.
func getRulesVersion(network *api.Network) uint64 {
	version, _ := strconv.ParseUint(network.Parameters[protocol.RulesVersion.String()], 10, 32)
	return version
}

// sharedNetworkTime is how long new Traders reuse the network that one has read.
const sharedNetworkTime = time.Second

// sharedNetwork is the result of GetNetwork, through the nodes of pool, at readTime.
type sharedNetwork struct {
	*api.Network
	pool      *nodepool.Pool
	networkID ledger.Hash
	readTime  time.Time
}

// getSharedNetwork is GetNetwork with a result that must not be modified.
func (c *Client) getSharedNetwork(ctx context.Context) (*api.Network, error) {
	last := c.connections.lastNetwork.Load()
	if last != nil && last.networkID == c.networkID && (last.pool == c.caller.Pool || !c.networkID.IsZero()) &&
		len(last.Descriptor) > 0 && last.Height >= c.heightMin && time.Since(last.readTime) < sharedNetworkTime {
		return last.Network, nil
	}
	network, err := c.GetNetwork(ctx)
	if err == nil {
		c.connections.lastNetwork.Store(&sharedNetwork{network, c.caller.Pool, c.networkID, time.Now()})
	}
	return network, err
}

// readProfile returns the standard profile if no node names one.
func (c *Client) readProfile(ctx context.Context) (profile ledger.Profile) {
	if network, err := c.getSharedNetwork(ctx); err == nil {
		if verifier, _ := c.verifyNetwork(new(*network)); verifier != nil {
			profile = verifier.Network().Profile
		}
	}
	return profile
}
