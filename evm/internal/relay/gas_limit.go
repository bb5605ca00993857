package relay

import (
	"context"

	"github.com/ethereum/go-ethereum"

	"github.com/kaldera-market/kaldera/evm/contracts"
)

const (
	// gasMarginDivisor leaves that fraction of a gas limit for transfers that cost more in the next block than in the latest.
	gasMarginDivisor = 8
	// resumeGasMin exceeds the 650,000 gas below which resumeBatch succeeds without paying a transfer.
	resumeGasMin = 1_000_000
)

// canExecuteCall implements wallet.Wallet.CanExecute. It calls the contract at the latest block, which no pending transaction changes.
func (r *Relay) canExecuteCall(ctx context.Context, input []byte, gasLimit uint64) bool {
	margin := gasLimit / gasMarginDivisor
	if contracts.IsResumeCall(input) {
		margin = resumeGasMin
	}
	if gasLimit <= margin { // The endpoint reads a gas limit of 0 as none.
		return false
	}
	_, err := r.endpoint.CallContract(ctx, ethereum.CallMsg{From: r.sender.wallet.Address, To: &r.custody, Gas: gasLimit - margin, Data: input}, nil)
	return err == nil
}
