package audit

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// newPosts returns the signatures of the outstanding batch at batchIndex by the 7 operators from firstIndex on.
func (f *fixture) newPosts(batchIndex, firstIndex int) (posts []ledger.IncludedTransaction) {
	batch := f.chain.State().Payouts().Outstanding()[batchIndex]
	for index := firstIndex; index < firstIndex+7; index++ {
		key := replaytest.SigningKey(index)
		posted := protocol.PostedSignature{Sequence: batch.Transaction.Sequence, BatchID: batch.ID, Signature: key.Sign(batch.ID)}
		post := f.NewOperations(key.Address(), protocol.PostSignatures{Signatures: []protocol.PostedSignature{posted}})
		post.Lane = protocol.LaneSignatures
		posts = append(posts, post)
	}
	return posts
}

func TestSuspensionOfAHealthySignerNeedsAnEarlierMissingPost(t *testing.T) {
	f := newFixtureAt(t, replaytest.NewGenesis(10, 2))
	f.settleBlocks(12)
	f.drainBatches()
	initial := f.getRegistry()
	f.requestWithdrawal()
	f.requestWithdrawal(f.newPosts(0, 0)...)
	for _, firstIndex := range []int{3, 0} { // Operators 7 to 9 miss the first and the third batch.
		require.Equal(t, 0, len(f.getRegistry().Sealing().Suspended))
		f.requestWithdrawal(append(f.signBatches()[:1], f.newPosts(1, firstIndex)...)...)
	}
	require.Equal(t, 1, len(f.getRegistry().Sealing().Suspended))
	require.Equal(t, 0, len(f.Log.Violations))

	f.Custody.UnpostedOwners = nil
	f.checkSuspensions(initial)
	require.Equal(t, 1, len(f.Log.Violations))
}
