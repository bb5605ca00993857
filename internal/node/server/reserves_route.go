package server

import (
	"context"
	"maps"
	"math"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/ledger"
)

func (s *Server) readReserves(minHeight uint64) (render.Reserves, api.AsOf, error) {
	var signers *registry.Registry
	exposure, asOf, err := readState(s, minHeight, func(state *exchange.State) event.Exposure {
		signers = state.Signers()
		return state.GetExposure()
	})
	if err != nil {
		return render.Reserves{}, asOf, err
	}
	reserves := render.ComputeReserves(&s.options.Genesis.Catalog, exposure, signers.Active())
	if signers.Closing().Stage == registry.StageClosed {
		reserves.ForfeitMin = 0 // The bonds are released.
	}
	return reserves, asOf, nil
}

// getReserves takes the debts from the replay and custody's coins from the ledger, so that the two are independent.
func (s *Server) getReserves(ctx context.Context, input *HeightInput) (api.Reserves, error) {
	reserves, asOf, err := s.readReserves(input.MinHeight)
	if err != nil {
		return api.Reserves{}, err
	}
	if cached := s.reserves.Load(); cached != nil && cached.AsOf == asOf {
		return *cached, nil
	}
	custody, err := callLedger(ctx, s.ledgerProxy, func() (ledger.Account, error) {
		return s.options.Ledger.GetAccountAt(ctx, s.options.Genesis.Custody.Address, asOf.Height)
	})
	if err == nil && custody.BlockHash != asOf.BlockHash && s.getNodeStatus().State == api.StateHalted {
		custody, err = s.deriveOrphanedCustody(ctx, asOf)
	}
	if err != nil {
		return api.Reserves{}, err
	}
	if custody.BlockHash != asOf.BlockHash {
		return api.Reserves{}, newBehindError(asOf.Height, asOf.Height+1)
	}
	report := s.newRenderer(asOf).RenderReserves(asOf, reserves, custody)
	s.reserves.Store(&report)
	return report, nil
}

// deriveOrphanedCustody returns custody's account after the block of asOf, which a fork has replaced and a halted node never leaves.
// It adds the transfers of the node's blocks that are not final to the ledger's final balance. If it lacks one of
// those, the result names another block.
func (s *Server) deriveOrphanedCustody(ctx context.Context, asOf api.AsOf) (ledger.Account, error) {
	address := s.options.Genesis.Custody.Address
	custody, err := callLedger(ctx, s.ledgerProxy, func() (ledger.Account, error) {
		return s.options.Ledger.GetAccountAt(ctx, address, asOf.FinalHeight)
	})
	balances := make(map[string]uint64)
	maps.Copy(balances, custody.Balances)
	custody.Balances = balances
	for height := asOf.FinalHeight + 1; height <= asOf.Height && err == nil; height++ {
		block := s.recentBlocks.GetBranch().GetBlock(height)
		if block == nil || block.Parent != custody.BlockHash {
			break
		}
		for _, transaction := range block.Transactions {
			for _, operation := range transaction.Operations {
				if transfer := operation.Transfer; transfer != nil && transfer.To == address {
					balances[transfer.Coin] += transfer.Amount
				}
				if transfer := operation.Transfer; transfer != nil && transaction.Sender == address {
					balances[transfer.Coin] -= transfer.Amount
				}
			}
		}
		custody.Height, custody.BlockHash = height, block.Hash
	}
	return custody, err
}

// computeCoveredRatio returns NaN while the node is syncing, and infinity while custody owes nothing.
func (s *Server) computeCoveredRatio() float64 {
	reserves, _, err := s.readReserves(0)
	if err != nil {
		return math.NaN()
	}
	return float64(reserves.ForfeitMin) / float64(reserves.OwedValue)
}
