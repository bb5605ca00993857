package deployment_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestLaunchRefusesATokenWhoseTransferReturnsFalse(t *testing.T) {
	t.Parallel()
	// The values of FaultyToken.Fault.
	const none, reverts, returnsFalse, returnsNothing, returnsShortData = 0, 1, 2, 3, 5
	c := evmtest.StartChain(t).DeployCustody(evmtest.NewSignerSet(0, 4), 1)
	creation := require.Value(c.Wallets[1].SignCall(t.Context(), nil, 5_000_000, contracts.FaultyToken.EncodeCreation()))
	c.Coins[0].Token = c.MineTransactions(creation)[0].ContractAddress
	for fault, isAccepted := range map[uint8]bool{none: true, reverts: true, returnsNothing: true, returnsFalse: false, returnsShortData: false} {
		c.MineCall(c.Wallets[1], c.Coins[0].Token, contracts.FaultyToken.EncodeCall("setFault", c.Custody, fault))
		if err := c.CheckTokens(t.Context(), c.Client); (err == nil) != isAccepted {
			t.Errorf("fault %d gives the error %v", fault, err)
		}
	}
}
