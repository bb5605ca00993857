package ledgersim_test

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// countBlocksUntilSmallTransaction returns the blocks of 512 KiB that a transaction of 145 bytes from an empty account takes, or 0
// if 30 do not suffice. A filler has all coins, olderAccountCount busy accounts, and one that is newer than the sender.
func countBlocksUntilSmallTransaction(olderAccountCount int) int {
	const richIndex, blockBytes = 1, 512 << 10
	balances := slices.Concat([]uint64{0, 1000 * coinUnits}, make([]uint64, olderAccountCount+2))
	f, senderIndex := newUnsignedFixture(balances, ledgersim.Options{BlockBytesMax: blockBytes}), len(balances)-2
	f.submitNext(senderIndex, newFiller(100))
	for blockCount := 1; blockCount <= 30; blockCount++ {
		for index := richIndex; index < len(balances); index++ {
			pendingCount := uint64(10)
			switch index {
			case richIndex:
				pendingCount = blockBytes / ledger.OperationBytesMin
			case senderIndex:
				continue
			}
			account := f.GetAccount(f.addresses[index])
			for sequence := account.PendingSequences[0]; sequence < account.Sequences[0]+pendingCount; sequence++ {
				f.SubmitTrusted(f.newTransaction(index, sequence, newFiller(1)))
			}
		}
		if f.ProduceBlock(0); f.countExecuted(senderIndex) == 1 {
			return blockCount
		}
	}
	return 0
}

// CORE-33 and KNOWN-18. 136 accounts get a small share by age, and 68 in rotation.
func TestOlderAccountsDelayASmallTransactionByOneBlockForEachRotationShare(t *testing.T) {
	t.Parallel()
	require.Equal(t, 3, countBlocksUntilSmallTransaction(300))
}

// This is the expected failure of CORE-33. A heartbeat expires after 30 s, which is 10 blocks.
func TestManyOlderAccountsAreExpectedToDelayACandidatesHeartbeatUntilItExpires(t *testing.T) {
	t.Parallel()
	require.Equal(t, 13, countBlocksUntilSmallTransaction(1000))
}
