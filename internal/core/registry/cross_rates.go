package registry

import (
	"slices"

	"github.com/kaldera-market/kaldera/protocol"
)

func (r *Registry) applySetCrossRates(operator *Operator, operation protocol.SetCrossRates) protocol.Reason {
	if len(operation.Rates) != len(r.primary.Markets) {
		return protocol.ReasonUnknownMarket
	}
	r.modifyOperator(operator).CrossRates = slices.Clone(operation.Rates)
	return protocol.ReasonNone
}

// CrossRateReport holds an elected signer's weight and its cross rates, which the caller must only read.
type CrossRateReport struct {
	Rates  []protocol.CrossRate
	Weight uint64
}

// ListCrossRateReports returns the reports of the elected signers whose feed was fresh at height or later, and the weight that
// sets a price.
func (r *Registry) ListCrossRateReports(height uint64) (reports []CrossRateReport, quorum uint64) {
	elected, freshBlocks := r.Elected(), r.computeFreshBlocks()
	for _, operator := range r.operators {
		weight, rates := elected.GetWeight(operator.Owner), operator.CrossRates
		if weight > 0 && len(rates) == len(r.primary.Markets) && operator.FeedHeight+freshBlocks > height {
			reports = append(reports, CrossRateReport{rates, weight})
		}
	}
	return reports, r.computePriceQuorum()
}
