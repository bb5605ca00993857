package server

import (
	"context"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

type controlsInput struct {
	HeightInput
	AddressInput
	Usage bool `query:"usage" doc:"Also report is_unused."`
}

func (s *Server) getControls(_ context.Context, input *controlsInput) (api.Controls, error) {
	var isUnused bool
	controls, asOf, err := readState(s, input.MinHeight, func(state *exchange.State) exchange.Controls {
		isUnused = input.Usage && !state.HasAccount(input.Address)
		return state.GetControls(input.Address)
	})
	return api.Controls{
		AsOf: asOf, Address: input.Address, TradeKeys: renderTradeKeys(controls), IsUnused: isUnused,
		CancelAllHeight: controls.CancelAllHeight, CancelAllTimeMs: controls.CancelAllTimeMs,
	}, err
}

// newUsageResolver returns the resolver for one transaction. It calls findTradedAccount at most once.
func (s *Server) newUsageResolver(findTradedAccount func() ledger.Address) render.UsageResolver {
	var tradedAccount *ledger.Address
	return func(account ledger.Address) *render.AccountUsage {
		usage, _, _ := readState(s, 0, func(state *exchange.State) *render.AccountUsage {
			return &render.AccountUsage{
				Exists: state.HasAccount(account), OpenOrderCount: state.CountAccountOrders(account, protocol.AllMarkets),
				FindTradedAccount: func() ledger.Address {
					if tradedAccount == nil {
						tradedAccount = new(findTradedAccount())
					}
					return *tradedAccount
				},
			}
		})
		return usage
	}
}

// readTradedAccount returns zero if the history cannot be read.
func (s *Server) readTradedAccount(key ledger.Address) (account ledger.Address) {
	if err := s.history.Read(func(view *history.View) { account = s.findIntendedAccount(view, key) }); err != nil {
		return ledger.Address{}
	}
	return account
}

// findIntendedAccount returns the account for which key has last acted, or else the one that has both funded it first and granted it.
// Anyone can grant any address, so a grant alone would let a stranger fail a new trader's dead-man switch.
func (s *Server) findIntendedAccount(view *history.View, key ledger.Address) ledger.Address {
	if account := view.FindTradedAccount(key); !account.IsZero() {
		return account
	}
	funder := view.FindFunder(key)
	if funder.IsZero() {
		return funder
	}
	controls, _, _ := readState(s, 0, func(state *exchange.State) exchange.Controls { return state.GetControls(funder) })
	if !slices.ContainsFunc(controls.TradeKeys, func(grant exchange.TradeKey) bool { return grant.Key == key }) {
		return ledger.Address{}
	}
	return funder
}

func renderTradeKeys(controls exchange.Controls) []api.TradeKey {
	return render.MapList(controls.TradeKeys, func(key exchange.TradeKey) api.TradeKey { return api.TradeKey(key) })
}
