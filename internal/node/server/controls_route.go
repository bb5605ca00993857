package server

import (
	"context"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	costUsage = 20
	// grantScanAccountsMax bounds the accounts that are searched for a grant while a block may wait for the state's lock.
	grantScanAccountsMax = 1 << 14
)

type controlsInput struct {
	HeightInput
	AddressInput
	Usage bool `query:"usage" doc:"Also compute is_unused, which may search the grants of all accounts."`
}

func (c *controlsInput) getExtraCost() int {
	if c.Usage {
		return costUsage
	}
	return 0
}

func (s *Server) getControls(_ context.Context, input *controlsInput) (api.Controls, error) {
	var hasAccount, hasOpenOrder bool
	controls, asOf, err := readState(s, input.MinHeight, func(state *exchange.State) exchange.Controls {
		hasAccount, hasOpenOrder = state.HasAccount(input.Address), state.CountAccountOrders(input.Address, protocol.AllMarkets) > 0
		return state.GetControls(input.Address)
	})
	response := api.Controls{AsOf: asOf, Address: input.Address, TradeKeys: renderTradeKeys(controls), CancelAllHeight: controls.CancelAllHeight}
	switch {
	case err != nil || !input.Usage || hasOpenOrder:
	case !hasAccount:
		response.IsUnused = true
	default:
		response.IsUnused, err = readHistory(s, asOf.Height, func(r *historyReader) (bool, error) {
			if r.asOf.BlockHash != asOf.BlockHash {
				return false, newBehindError(asOf.Height, r.asOf.Height)
			}
			// Anyone can grant any address, so a grant does not count against one that trades for itself.
			if r.view.HasAcceptedClosedOrder(input.Address) {
				return false, nil
			}
			// A gap can hide an order or a deleted grant, so it leaves both answers open.
			if coverage := r.view.GetCoverage(history.ClassFunds, history.ClassOrders); !coverage.Complete {
				return false, newAbsenceError("an order of "+input.Address.String(), api.Lookup{AsOf: r.asOf, History: coverage})
			}
			return r.view.HasDeletedGrant(input.Address) || r.isTradeKey(input.Address), nil
		})
	}
	return response, err
}

// isTradeKey searches every account, because an index of the grants would have 16 million entries in the largest state.
func (r *historyReader) isTradeKey(address ledger.Address) (isGranted bool) {
	for firstIndex, accountCount := 0, 1; firstIndex < accountCount && !isGranted; firstIndex += grantScanAccountsMax {
		r.readState(func(state *exchange.State) {
			isGranted, accountCount = state.HasGrantTo(address, firstIndex, grantScanAccountsMax), state.CountAccounts()
		})
	}
	return isGranted
}

func renderTradeKeys(controls exchange.Controls) []api.TradeKey {
	return render.MapList(controls.TradeKeys, func(key exchange.TradeKey) api.TradeKey { return api.TradeKey(key) })
}
