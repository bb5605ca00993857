package testnet

import (
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// NewCatalog returns the default catalog with every tick size, lot size and minimum at one base unit.
func NewCatalog() protocol.Catalog {
	catalog := protocol.NewDefaultCatalog()
	for index := range catalog.Markets {
		market := &catalog.Markets[index]
		market.TickSize, market.LotSize, market.OrderValueMin = 1, 1, 1
		catalog.Assets[market.Coin].WithdrawalMin = 1
	}
	return catalog
}

// NewParameters returns the default parameters without the days that votes and new seats wait, since
// a test network runs for minutes.
func NewParameters(profile ledger.Profile) protocol.Parameters {
	parameters := protocol.NewParameters(profile)
	parameters[protocol.NoticeBlocks], parameters[protocol.ClosingNoticeBlocks] = 1, 1
	parameters[protocol.AdmissionBasisPoints] = protocol.BasisPointsPerUnit
	return parameters
}
