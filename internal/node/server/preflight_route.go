package server

import (
	"cmp"
	"context"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/protocol"
)

const preflightOperationID = "get-preflight"

type preflightInput struct {
	HeightInput
	AddressInput
	Market           string `query:"market" doc:"Also return this market's rules and best prices."`
	HasLedgerAccount bool   `query:"ledger_account" doc:"Also return the address's ledger account."`
}

func (s *Server) getPreflight(ctx context.Context, input *preflightInput) (api.Preflight, error) {
	balances, err := s.getBalances(ctx, &accountInput{input.HeightInput, input.AddressInput})
	if err != nil {
		return api.Preflight{}, err
	}
	node := s.getNodeStatus()
	preflight := api.Preflight{
		AsOf: balances.AsOf, State: node.State, Halt: node.Halt, Settlement: node.Settlement, CustodyAddress: s.options.Genesis.Custody.Address,
		Available: make(map[string]string, len(balances.Balances)),
	}
	if node.State != api.StateLive || preflight.Stale {
		preflight.Detail = cmp.Or(node.describeStaleness(), node.Detail)
	}
	for _, balance := range balances.Balances {
		preflight.Available[balance.Asset] = balance.Available
	}
	if input.Market != "" {
		preflight.Market, err = s.getQuote(input.Market, balances.AsOf)
		if err == nil && preflight.Market == nil {
			return s.getPreflight(ctx, input)
		}
	}
	if err == nil {
		preflight.RulesVersion, _, err = readState(s, 0, func(state *exchange.State) uint64 { return state.Signers().Parameters()[protocol.RulesVersion] })
	}
	if err == nil && input.HasLedgerAccount {
		preflight.LedgerAccount = new(api.LedgerAccount)
		*preflight.LedgerAccount, err = s.getLedgerAccount(ctx, &ledgerAccountInput{AddressInput: input.AddressInput})
	}
	return preflight, err
}

// getQuote returns the quote after the block of asOf, or nil if the node has applied another block since.
func (s *Server) getQuote(symbol string, asOf api.AsOf) (*api.MarketQuote, error) {
	market, err := s.parseMarket(symbol)
	if err != nil {
		return nil, err
	}
	quotes := s.marketQuotes.Load()
	if quotes == nil || quotes.blockHash != asOf.BlockHash {
		quotes, err = s.readMarketQuotes(asOf.Height)
		if err != nil {
			return nil, err
		}
	}
	if quotes.blockHash != asOf.BlockHash {
		return nil, nil
	}
	return &quotes.byMarket[market], nil
}
