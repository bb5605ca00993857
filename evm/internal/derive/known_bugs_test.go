package derive_test

import (
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kaldera-market/kaldera/evm/internal/derive"
	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestExpectedFailureRemaindersOfRawDepositsAddUp(t *testing.T) {
	c := newChain(t)
	c.Version = 1
	// One base unit of coin 0 is 1e9 units of its token, so the two deposits are worth 3.
	c.deriveLogs(c.NewDepositLog(0, victim, big.NewInt(1.5e9)), c.NewDepositLog(0, victim, big.NewInt(1.5e9)))
	require.ExpectedFailure(t, "EVM-400", c.tip.Balances[0] == 2)
}

func TestExpectedFailureCoinsMintedToCustodyAreCounted(t *testing.T) {
	c := newChain(t)
	c.deriveLogs(c.NewDepositLog(1, victim, big.NewInt(7)), c.NewDepositLog(1, common.Address{}, big.NewInt(5)))
	require.ExpectedFailure(t, "EVM-400", c.tip.Balances[1] == 7)
}

// listFillerLogs returns logs of attacker that exhaust the public bytes of a height.
func (c *chain) listFillerLogs() []*types.Log {
	return slices.Concat(slices.Repeat([]*types.Log{c.NewCustodyLog("OperationSent", attacker, make([]byte, 4000))}, derive.OperationBytesMax/4000),
		slices.Repeat([]*types.Log{c.NewCustodyLog("OperationSent", attacker, []byte{0})}, 200))
}

// The block has no trace of the skipped operation, so this is also the expected failure of WALLET-3.
func TestExpectedFailureFillerExcludesNoWithdrawal(t *testing.T) {
	c := newChain(t)
	withdrawal := []*types.Log{c.NewCustodyLog("OperationSent", victim, protocol.EncodeOperation(protocol.Withdraw{Amount: 1, To: ledger.Address(victim)}))}
	isFromVictim := func(transaction ledger.IncludedTransaction) bool { return transaction.Sender == ledger.Address(victim) }
	require.Equal(t, true, slices.ContainsFunc(c.deriveReceipts(withdrawal), isFromVictim))
	require.ExpectedFailure(t, "EVM-2", !slices.ContainsFunc(c.deriveReceipts(c.listFillerLogs(), withdrawal), isFromVictim))
}

func TestExpectedFailureFillerExcludesNoHeartbeatOfADeploymentOfVersion1(t *testing.T) {
	isExcluded := func(version uint64) bool {
		c := newChain(t)
		c.Version = version
		signer := c.Signers.Keys[0]
		c.deriveReceipts(c.listFillerLogs(), []*types.Log{c.NewBundleLog(evmtest.SignOperations(c.GetChainID(), signer, 0, protocol.Heartbeat{}))})
		return c.countExecuted(signer) == 0
	}
	require.Equal(t, false, isExcluded(2))
	require.ExpectedFailure(t, "CHAIN-14", isExcluded(1))
}
