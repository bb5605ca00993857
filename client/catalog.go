package client

import (
	"context"
	"fmt"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/proof"
	"github.com/kaldera-market/kaldera/protocol"
)

// catalogKey separates the listings that a receipt has proved from those that rest on a node's word.
type catalogKey struct {
	networkID  ledger.Hash
	isVerified bool
}

// getLatestCatalog returns what every view of c with the same trust knows about the network of verifier.
func (c *Client) getLatestCatalog(networkID ledger.Hash, verifier *proof.Verifier) *protocol.LatestCatalog {
	latest, _ := c.connections.catalogs.LoadOrStore(catalogKey{networkID, !c.acceptsNodeWord()}, protocol.NewLatestCatalog(&verifier.Network().Catalog))
	return latest.(*protocol.LatestCatalog)
}

// proveListings asks the nodes in turn for a receipt of entryCount assets and markets. It keeps the largest valid one, since
// the newest listings have a receipt only after the next checkpoint.
func (c *Client) proveListings(ctx context.Context, latest *protocol.LatestCatalog, verifier *proof.Verifier, entryCount int) {
	view := *c
	view.caller.BodyBytesMax = api.ReceiptBytesMax
	if c.evmEndpoint != nil {
		verifier = verifier.WithEVMEndpoint(c.evmEndpoint)
	}
	for index := 0; index < c.caller.Len() && latest.Get().CountEntries() < entryCount; index++ {
		var receipt api.ListingReceipt
		if view.caller.CallNode(ctx, index, nodepool.Call{Target: "/v1/listings/receipt", Response: &receipt}) == nil {
			catalog, _ := verifier.VerifyListings(ctx, &receipt) // An invalid receipt proves nothing.
			latest.Observe(catalog)
		}
	}
}

// refreshCatalog makes s.catalog as large as the nodes can show.
func (s *Sender) refreshCatalog(ctx context.Context, nodes *Client) error {
	network, err := nodes.GetNetwork(ctx)
	if err == nil && network.NetworkID == s.network.NetworkID {
		s.catalog.Observe(&network.Catalog)
	}
	return err
}

// Catalog returns the assets and markets that the Trader knows, which the caller must not modify. FindMarket and FindAsset
// add those that were listed since, as does every method that takes a symbol.
func (t *Trader) Catalog() *protocol.Catalog { return t.sender.catalog.Get() }

// FindMarket returns the id of a market, such as "KAL/COIN". It asks the nodes if Catalog lacks the market.
func (t *Trader) FindMarket(ctx context.Context, symbol string) (protocol.MarketID, error) {
	return findInCatalog(ctx, t, (*protocol.Catalog).FindMarket, normalizeMarket(symbol))
}

// FindAsset is FindMarket for an asset.
func (t *Trader) FindAsset(ctx context.Context, symbol string) (protocol.AssetID, error) {
	return findInCatalog(ctx, t, (*protocol.Catalog).FindAsset, symbol)
}

func findInCatalog[ID any](ctx context.Context, t *Trader, find func(*protocol.Catalog, string) (ID, error), symbol string) (ID, error) {
	id, err := find(t.Catalog(), symbol)
	if err == nil {
		return id, nil
	}
	if err := t.sender.refreshCatalog(ctx, t.getRetryingClient()); err != nil {
		return id, fmt.Errorf("look up %.40q: %w", symbol, err)
	}
	switch id, err = find(t.Catalog(), symbol); {
	case err == nil || t.client.acceptsNodeWord():
		return id, err
	case t.network.ChainID.IsEVM() && t.client.evmEndpoint == nil:
		return id, fmt.Errorf("%w; a listing counts only with an EVM endpoint that proves it (WithEVMEndpoint, or --evm-rpc)", err)
	default:
		return id, fmt.Errorf("%w; a new listing counts once custody's next checkpoint proves it", err)
	}
}

// Issue adds funds to the supply of a listed token, and to the balance of its issuer, which the Trader must be.
func (t *Trader) Issue(ctx context.Context, funds Funds) (*api.TransactionLookup, error) {
	asset, amount, err := t.parseFunds(ctx, funds)
	if err != nil {
		return nil, err
	}
	switch token := t.Catalog().Assets[asset]; {
	case !token.IsListed():
		return nil, fmt.Errorf("%s has no issuer, so its supply cannot be raised", token.Symbol)
	case token.Issuer != t.Address():
		return nil, fmt.Errorf("the issuer of %s is %s, not %s", token.Symbol, token.Issuer, t.Address())
	}
	return t.Execute(ctx, protocol.IssueToken{Asset: asset, Amount: amount})
}
