package scenario

import (
	"errors"
	"fmt"
	"io"

	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// EVMReport describes the chain of a run on geth, from geth's own headers and receipts.
type EVMReport struct {
	BaseFeeWeiMin uint64 `json:"base_fee_wei_min"`
	BaseFeeWeiMax uint64 `json:"base_fee_wei_max"`
	// SettlementGas is that of the relays' batch keys, and WastedGas the part of it that reverted or cancelled a call.
	SettlementGas uint64 `json:"settlement_gas"`
	WastedGas     uint64 `json:"wasted_gas"`
	// BundleGas is that of the relays' bundle keys, WalletGas that of the traders and the owners, and CompetingGas the rest.
	BundleGas    uint64 `json:"bundle_gas"`
	WalletGas    uint64 `json:"wallet_gas"`
	CompetingGas uint64 `json:"competing_gas"`
}

func (r *EVMReport) writeText(output io.Writer) {
	const million, weiPerGwei = 1e6, 1e9
	fmt.Fprintf(output, "Base fee %.2f to %.2f gwei. Million gas: settlement %.1f (%.1f wasted), bundles %.1f, wallets %.1f, competing %.1f\n",
		float64(r.BaseFeeWeiMin)/weiPerGwei, float64(r.BaseFeeWeiMax)/weiPerGwei, float64(r.SettlementGas)/million, float64(r.WastedGas)/million,
		float64(r.BundleGas)/million, float64(r.WalletGas)/million, float64(r.CompetingGas)/million)
}

// checkEVMTrace returns an error for the first part of trace that only the simulated ledger can play.
func checkEVMTrace(trace *workload.Trace) error {
	if genesis := &trace.Genesis; genesis.Profile != ledger.ProfileStandard || len(genesis.Deposits) > 0 || genesis.NoCustodyPriority ||
		genesis.LedgerReplicas > 1 || genesis.LedgerLinkMbitPerSecond > 0 || genesis.FillerAccounts > 0 {
		return errors.New("--evm takes no genesis with profile, deposits, no_custody_priority, ledger_replicas, ledger_link_mbit_s or filler_accounts")
	}
	for block, err := range trace.Blocks {
		if err != nil {
			return err
		}
		for index := range block.Lines {
			if line := &block.Lines[index]; !isPlayableOnEVM(line, len(trace.Genesis.Bonds)) {
				return fmt.Errorf("--evm cannot play the %s line of block %d: it has no theft, filler, download, fault of the ledger, "+
					"fork of mode split, or bond of a node that the genesis lacks", line.Op, block.Height)
			}
		}
	}
	return nil
}

func isPlayableOnEVM(line *workload.Line, nodeCount int) bool {
	switch line.Op {
	case workload.OpSteal, workload.OpFiller, workload.OpDownload, workload.OpRestartLedger, workload.OpDestroyLedgerLeader:
		return false
	case workload.OpFork:
		return forkModes[line.Mode] != ledgerapi.ForkSplit
	case workload.OpBond:
		return line.Node < nodeCount
	default:
		return true
	}
}
