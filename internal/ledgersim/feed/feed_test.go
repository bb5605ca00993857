package feed

import (
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// newBranch returns count descendants of parent with the branch number branch, each of sizeBytes.
func newBranch(parent *ledgersim.Block, branch byte, count, sizeBytes int) (blocks Tip) {
	for range count {
		header := ledger.Header{Height: parent.Height + 1, Parent: parent.Hash}
		parent = &ledgersim.Block{Header: header, Hash: ledger.Hash{branch, byte(header.Height)}, Encoded: make([]byte, sizeBytes)}
		blocks = append(blocks, parent)
	}
	return blocks
}

func TestOnlyAForkWithShardsWaitsForTheStore(t *testing.T) {
	tip, shardedBytes := newBranch(new(ledgersim.Block), 1, 3, 1), shard.GetBlockBytesMin(ledger.ProfileFast)
	for name, test := range map[string]struct {
		branch       Tip
		isShownFirst bool
	}{
		"sharded child":  {newBranch(tip[2], 1, 1, shardedBytes), true},
		"whole fork":     {newBranch(tip[0], 2, 3, shardedBytes-1), true},
		"sharded fork":   {newBranch(tip[0], 2, 3, shardedBytes), false},
		"unknown parent": {newBranch(newBranch(tip[0], 2, 1, 1)[0], 2, 2, 1), false},
	} {
		t.Run(name, func(t *testing.T) {
			f := new(Feed)
			f.StoredTip.Store(tip)
			f.streamTips.Store([...]Tip{tip, tip})
			isShown := func() bool { return f.GetStreamTips()[0].GetHead() == test.branch.GetHead() }
			require.NoError(t, f.PublishExtension(ledgersim.Extension{Branch: test.branch}, ledger.ProfileFast, NewTimings(time.Now), func() error {
				require.Equal(t, test.isShownFirst, isShown())
				return nil
			}))
			require.Equal(t, true, isShown())
		})
	}
}
