package exchange

import (
	"errors"
	"fmt"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/protocol"
)

// ErrInvariantViolated means that a block led to an impossible state: the software or its memory is faulty.
var ErrInvariantViolated = errors.New("invariant violated")

// ledgerTotals is what the base ledger alone determines about a State. Only advanceTotals changes it, so it
// is independent of the rules that it checks.
type ledgerTotals struct {
	// supplies has the supply of each token and custody's balance of each coin.
	supplies [protocol.AssetsMax]uint64
	// custodySequence is the sequence number of the next custody transaction.
	custodySequence uint64
}

// deriveTotals returns the ledgerTotals that the content of s, whose exposure is given, implies.
func (s *State) deriveTotals(exposure *event.Exposure) ledgerTotals {
	totals := ledgerTotals{custodySequence: s.outbox.NextSequence() - uint64(len(s.outbox.Outstanding()))}
	for asset := range s.catalog.Assets {
		totals.supplies[asset] = exposure.Idle[asset] + exposure.Held[asset] + exposure.Unpaid[asset] + exposure.Fees[asset]
	}
	for _, operator := range s.registry.Operators() {
		totals.supplies[s.catalog.BondAsset] += operator.Bond
	}
	return totals
}

func (s *State) initializeTotals() {
	exposure := s.GetExposure()
	s.expectedTotals = s.deriveTotals(&exposure)
}

// advanceTotals applies the transfers of block into and out of custody, and its issuances.
func (s *State) advanceTotals(block *event.Block) {
	for index := range block.Deposits {
		s.expectedTotals.supplies[block.Deposits[index].Asset] += block.Deposits[index].Amount
	}
	for _, issuance := range block.Issuances {
		s.expectedTotals.supplies[issuance.Asset] += issuance.Amount
	}
	for _, batch := range block.Executed {
		s.expectedTotals.custodySequence++
		for _, operation := range batch.Transaction.Operations {
			if transfer := operation.Transfer; transfer != nil {
				coin, _ := s.catalog.FindCoin(transfer.Coin)
				s.expectedTotals.supplies[coin] -= transfer.Amount
			}
		}
	}
}

// checkInvariants checks conservation, the limit and the batch sequence. Its cost is independent of the
// numbers of accounts and orders.
func (s *State) checkInvariants(exposure *event.Exposure) error {
	if actual := s.deriveTotals(exposure); actual != s.expectedTotals {
		count, expected := len(s.catalog.Assets), &s.expectedTotals
		return fmt.Errorf("the state accounts for supplies %v and custody sequence %d, but the ledger implies %v and %d",
			actual.supplies[:count], actual.custodySequence, expected.supplies[:count], expected.custodySequence)
	}
	for asset := s.accounts.denseAssetCount; asset < len(s.catalog.Assets); asset++ {
		if supply, token := s.expectedTotals.supplies[asset], &s.catalog.Assets[asset]; supply > token.SupplyMax {
			return fmt.Errorf("the supply of %s is %d, the maximum is %d", token.Symbol, supply, token.SupplyMax)
		}
	}
	if exposure.HeldValue > exposure.Collateral {
		return fmt.Errorf("held value %d exceeds the collateral %d", exposure.HeldValue, exposure.Collateral)
	}
	for index, batch := range s.outbox.Outstanding() {
		if expected := s.expectedTotals.custodySequence + uint64(index); batch.Transaction.Sequence != expected {
			return fmt.Errorf("batch %s has sequence %d, expected %d", batch.ID, batch.Transaction.Sequence, expected)
		}
	}
	return nil
}
