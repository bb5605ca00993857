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
	return countBlocksBesideOwnLanes(olderAccountCount, 100, nil)
}

// countBlocksBesideOwnLanes is countBlocksUntilSmallTransaction for a payload of payloadBytes in lane 0. Each of otherPayloadBytes
// keeps another lane of the sender at 20 pending transactions with that payload size, starting before the transaction.
func countBlocksBesideOwnLanes(olderAccountCount, payloadBytes int, otherPayloadBytes []int) int {
	const richIndex, blockBytes = 1, 512 << 10
	balances := slices.Concat([]uint64{0, 1000 * coinUnits}, make([]uint64, olderAccountCount+2))
	f, senderIndex := newUnsignedFixture(balances, ledgersim.Options{BlockBytesMax: blockBytes}), len(balances)-2
	fillOtherLanes := func() {
		account := f.GetAccount(f.addresses[senderIndex])
		for index, sizeBytes := range otherPayloadBytes {
			for sequence := account.PendingSequences[1+index]; sequence < account.Sequences[1+index]+20; sequence++ {
				signed := f.newTransaction(senderIndex, sequence, newFiller(sizeBytes))
				signed.Transaction.Lane = uint8(1 + index)
				f.SubmitTrusted(signed)
			}
		}
	}
	fillOtherLanes()
	f.submitNext(senderIndex, newFiller(payloadBytes))
	for blockCount := 1; blockCount <= 30; blockCount++ {
		fillOtherLanes()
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

// LAST-701. Behind 300 older accounts the sender's turns are blocks 3 and 5, and behind 10 it has one in each block.
func TestBusyLanesDelayAnotherLaneOfTheirSenderByAtMostOneTurnEach(t *testing.T) {
	for name, testCase := range map[string]struct {
		olderAccountCount, payloadBytes int
		otherPayloadBytes               []int
		expectedBlockCount              int
	}{
		"one busy lane":                    {300, 100, []int{100}, 3},
		"three busy lanes":                 {300, 100, []int{100, 100, 100}, 5},
		"a lane that fills each turn":      {300, 100, []int{450}, 5},
		"a whole turn beside smaller ones": {300, 450, []int{1, 1, 1}, 5},
		"three lanes that fill each turn":  {10, 100, []int{450, 450, 450}, 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.Equal(t, testCase.expectedBlockCount, countBlocksBesideOwnLanes(testCase.olderAccountCount, testCase.payloadBytes, testCase.otherPayloadBytes))
		})
	}
}

// This is the expected failure of CORE-33. A heartbeat expires after 30 s, which is 10 blocks.
func TestManyOlderAccountsAreExpectedToDelayACandidatesHeartbeatUntilItExpires(t *testing.T) {
	t.Parallel()
	require.Equal(t, 13, countBlocksUntilSmallTransaction(1000))
}
