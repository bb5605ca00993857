package pricefeed

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// rejectedReport holds the cross rates that a signer sent in the block at feedHeight. Rules versions 1 to 3 keep them out of the state.
type rejectedReport struct {
	feedHeight uint64
	rates      []protocol.CrossRate
}

// RecordRejectedReports stores the cross rates of the price reports in block, which must be the latest block of signers.
func (f *Feed) RecordRejectedReports(block *ledger.Block, signers *registry.Registry) {
	if signers.RecordsCrossRates() {
		return
	}
	operatorsBySender := map[ledger.Address]*registry.Operator{}
	for _, operator := range signers.Operators() {
		if operator.FeedHeight == block.Height && signers.Elected().GetWeight(operator.Owner) > 0 {
			operatorsBySender[operator.SigningKey.Address()] = operator
			delete(f.rejectedReports, operator.Owner) // It may be from an orphaned block of the same height.
		}
	}
	for index := range block.Transactions {
		transaction := &block.Transactions[index]
		if transaction.Lane != protocol.LaneNode {
			continue
		}
		if operator, found := operatorsBySender[transaction.Sender]; found {
			if rates := FindReportedRates(transaction.Operations, operator.Feed); rates != nil {
				f.rejectedReports[operator.Owner] = rejectedReport{feedHeight: block.Height, rates: rates}
			}
		}
	}
}

// getReportedRates returns the cross rates of operator's last report, or nil if neither the state nor a recorded block has them.
func (f *Feed) getReportedRates(operator *registry.Operator) []protocol.CrossRate {
	if report := f.rejectedReports[operator.Owner]; len(operator.CrossRates) == 0 && report.feedHeight == operator.FeedHeight {
		return report.rates
	}
	return operator.CrossRates
}

// FindReportedRates returns the cross rates that follow a price feed of prices in operations, or nil.
func FindReportedRates(operations []ledger.Operation, prices []uint64) []protocol.CrossRate {
	hasPrices := false
	for _, operation := range operations {
		switch decoded, _ := protocol.DecodeOperation(operation.Data); decoded := decoded.(type) {
		case protocol.PriceFeed:
			hasPrices = slices.Equal(decoded.Prices, prices)
		case protocol.SetCrossRates:
			if hasPrices && len(decoded.Rates) == len(prices) {
				return decoded.Rates
			}
		}
	}
	return nil
}
