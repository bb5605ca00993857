package evmscenario

import (
	"context"
	"math"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kaldera-market/kaldera/internal/dev/scenario"
	"github.com/kaldera-market/kaldera/internal/ops/audit"
	"github.com/kaldera-market/kaldera/ledger/evmrpc"
)

// DescribeChain has the audit compare each deposit and each payment with geth's token logs.
func (c *chain) DescribeChain(ctx context.Context, network *audit.Network, report *scenario.Report) (err error) {
	network.Conditions.Forks, network.Conditions.Holds = c.forks, c.holds
	if network.EVMEndpoint, err = evmrpc.New(c.GetRPCURL(), nil); err != nil {
		return err
	}
	report.EVM = &scenario.EVMReport{BaseFeeWeiMin: math.MaxUint64}
	for height := uint64(1); height <= c.getHeight(); height++ {
		header, err := network.EVMEndpoint.GetHeader(ctx, height)
		if err != nil {
			return err
		}
		report.EVM.BaseFeeWeiMin, report.EVM.BaseFeeWeiMax = min(report.EVM.BaseFeeWeiMin, uint64(header.BaseFee)), max(report.EVM.BaseFeeWeiMax, uint64(header.BaseFee))
		if err := c.addGas(ctx, report.EVM, height); err != nil {
			return err
		}
	}
	return nil
}

func (c *chain) addGas(ctx context.Context, report *scenario.EVMReport, height uint64) error {
	var receipts []struct {
		From            common.Address
		To              *common.Address
		GasUsed, Status hexutil.Uint64
	}
	if err := c.Chain.Client.Client().CallContext(ctx, &receipts, "eth_getBlockReceipts", hexutil.Uint64(height)); err != nil {
		return err
	}
	totals := map[role]*uint64{
		roleWallet: &report.WalletGas, roleBatchRelay: &report.SettlementGas, roleBundleRelay: &report.BundleGas, roleCompetitor: &report.CompetingGas,
	}
	for _, receipt := range receipts {
		senderRole := c.roles[receipt.From]
		if *totals[senderRole] += uint64(receipt.GasUsed); senderRole == roleBatchRelay &&
			(uint64(receipt.Status) != types.ReceiptStatusSuccessful || receipt.To != nil && *receipt.To == receipt.From) {
			report.WastedGas += uint64(receipt.GasUsed)
		}
	}
	return nil
}
