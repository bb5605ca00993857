//go:build clientcases

package evmnet_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/evmnet"
	"github.com/kaldera-market/kaldera/internal/dev/clientcases"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestClientCases(t *testing.T) {
	// With a shorter interval, the chain's time would outrun the clock, and orders would have no conditions.
	const interval = time.Second
	n := startNetworkWithInterval(t, t.TempDir(), interval)
	blocked := deriveRecipient("blocked")
	n.includeCall(n.Deployment.Coins[1].Token, incompleteBatchGas, contracts.BlocklistToken.EncodeCall("setBlocked", blocked, true))
	waitForInterval := func() { time.Sleep(time.Until(time.Unix(int64(n.Chain.Head().Time), 0).Add(interval))) }
	network := clientcases.Network{
		NodeURL: n.Nodes()[0].URL, EVMURL: n.GetRPCURL(), BlockedRecipient: ledger.Address(blocked),
		Step:         func() { waitForInterval(); n.stepBlock() },
		GetWalletUSD: func(holder ledger.Address) (uint64, error) { return n.loadUSD(t, common.Address(holder)), nil },
		Postpone: func(_ ledger.Address, blockCount int) {
			require.NoError(t, n.Chain.RemoveBlocks(t.Context(), 1))
			for range blockCount + 1 {
				waitForInterval()
				require.NoError(t, n.Chain.ProduceBlockWith(t.Context()))
			}
		},
	}
	for index := range n.Network.Network.Traders {
		network.Keys = append(network.Keys, require.Value(ledger.NewWalletKey(ledger.Seed(crypto.FromECDSA(n.DeriveKey(evmnet.RoleTrader, index))))))
	}
	clientcases.Run(t, network)
}
