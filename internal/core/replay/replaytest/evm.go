package replaytest

import (
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// ConvertToEVM moves genesis to an EVM chain with two blocks in each height. Its producer key is then that of one deriver.
func ConvertToEVM(genesis *protocol.Genesis) {
	genesis.ChainID = ledger.FormatEVMChainID(1337, genesis.Custody.Address)
	genesis.EVM = &ledger.EVMParameters{BlocksPerHeight: 2}
	for index, asset := range genesis.Assets {
		if asset.IsCoin {
			genesis.EVM.Coins = append(genesis.EVM.Coins, ledger.EVMCoin{Symbol: asset.Symbol, Token: ledger.Address{0xc0, byte(index)}, Scale: 1000})
		}
	}
	for index := range genesis.Operators {
		genesis.Operators[index].SigningKey = ledger.NewEVMPublicKey(ledger.Address{byte(index + 1)})
	}
}

// NewReport returns the transaction in which a deriver states report.
func (p *Producer) NewReport(report protocol.PaymentReport) ledger.IncludedTransaction {
	return p.NewTransaction(ledger.Address{}, protocol.NewReportTransaction(0, report).Operations...)
}
