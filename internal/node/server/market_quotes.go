package server

import (
	"cmp"
	"context"
	"fmt"
	"hash/fnv"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/api/traderstream"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/node/gateway/forwarder"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// marketQuotes holds each market's rules and best prices after one block. It is immutable.
type marketQuotes struct {
	blockHash ledger.Hash
	byMarket  []api.MarketQuote
	// oppositePrices holds, by market and by an order's side, the best price against it, or else the reference price.
	oppositePrices            [][2]uint64
	rulesVersion, rulesDigest uint64
}

// getMarketQuotes returns the quotes after the node's head or a later block. It reads the state once for each block.
func (s *Server) getMarketQuotes() (*marketQuotes, error) {
	if quotes := s.marketQuotes.Load(); quotes != nil && quotes.blockHash == s.options.Backend.GetStatus().Head.BlockHash {
		return quotes, nil
	}
	return s.readMarketQuotes(0)
}

func (s *Server) readMarketQuotes(minHeight uint64) (*marketQuotes, error) {
	var depths []render.Depth
	signers, asOf, err := readState(s, minHeight, func(state *exchange.State) *registry.Registry {
		depths = make([]render.Depth, len(state.Catalog().Markets))
		for market := range depths {
			depths[market] = render.CopyDepth(state, protocol.MarketID(market), 1)
		}
		return state.Signers()
	})
	if err != nil {
		return nil, err
	}
	renderer, digest, parameters := s.newRenderer(asOf), fnv.New32a(), signers.Parameters()
	quotes := &marketQuotes{blockHash: asOf.BlockHash, rulesVersion: parameters[protocol.RulesVersion]}
	for index, depth := range depths {
		market, referencePrice := protocol.MarketID(index), signers.Prices()[index]
		quote := api.MarketQuote{Market: renderer.RenderMarket(market, signers), PriceBandBasisPoints: parameters[protocol.PriceBandBasisPoints]}
		var bid, ask uint64
		if levels := depth[protocol.Buy]; len(levels) > 0 {
			bid, quote.Bid = levels[0].Price, renderer.FormatPrice(market, levels[0].Price)
		}
		if levels := depth[protocol.Sell]; len(levels) > 0 {
			ask, quote.Ask = levels[0].Price, renderer.FormatPrice(market, levels[0].Price)
		}
		quotes.byMarket = append(quotes.byMarket, quote)
		quotes.oppositePrices = append(quotes.oppositePrices, [2]uint64{protocol.Buy: cmp.Or(ask, referencePrice), protocol.Sell: cmp.Or(bid, referencePrice)})
		_, _ = fmt.Fprintln(digest, quotes.rulesVersion, quote.PriceBandBasisPoints, signers.GetMarketRules(market)) // A hash takes every write.
	}
	_, _ = fmt.Fprintln(digest, len(signers.Catalog().Assets))
	quotes.rulesDigest = uint64(digest.Sum32())
	s.marketQuotes.Store(quotes)
	return quotes, nil
}

// refreshMarketQuotes keeps the quotes current for the trader streams, whose readers must not wait while a block is applied.
func (s *Server) refreshMarketQuotes(ctx context.Context) {
	for _, isOpen := s.quoteBlocks.Next(ctx); isOpen; _, isOpen = s.quoteBlocks.Next(ctx) {
		if s.traders.openCount.Load() > 0 {
			_, _ = s.getMarketQuotes() // It fails only while the node is syncing, which ends the streams.
		}
	}
}

// checkPrices implements session.Options.CheckPrices. The greeting has read the quotes.
func (s *Server) checkPrices(transaction *forwarder.Transaction) error {
	quotes, renderer := s.marketQuotes.Load(), s.newRenderer(api.AsOf{})
	for _, operation := range transaction.Signed.Transaction.Operations {
		decoded, _ := protocol.DecodeOperation(operation.Data)
		if delegated, isDelegated := decoded.(protocol.Delegated); isDelegated {
			decoded = delegated.Operation
		}
		order, isOrder := decoded.(protocol.PlaceOrder)
		if !isOrder || order.Type != protocol.LimitOrder || int(order.Market) >= len(quotes.byMarket) {
			continue
		}
		marketPrice, bandBasisPoints := quotes.oppositePrices[order.Market][order.Side], quotes.byMarket[order.Market].PriceBandBasisPoints
		band := protocol.MulDivCeil(marketPrice, min(bandBasisPoints, protocol.BasisPointsPerUnit), protocol.BasisPointsPerUnit)
		if (order.Side == protocol.Buy && order.Price > marketPrice+band) || (order.Side == protocol.Sell && order.Price < marketPrice-band) {
			coin := renderer.Assets[renderer.Markets[order.Market].Coin].Symbol
			return &api.Error{Code: traderstream.CodeFarPrice, Detail: fmt.Sprintf("the order would %s at %s %s while the market is at %s %s",
				order.Side, renderer.FormatPrice(order.Market, order.Price), coin, renderer.FormatPrice(order.Market, marketPrice), coin)}
		}
	}
	return nil
}
