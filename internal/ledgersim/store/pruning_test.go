package store

import (
	"bytes"
	"errors"
	"math"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

var retainedAccount, otherAccount = ledger.Address{1}, ledger.Address{2}

// testChain stores and indexes blocks that the test composes. Block h has the time h.
type testChain struct {
	*Chain
	t     *testing.T
	index *Index
}

func openTestChain(t *testing.T) testChain {
	opened := testChain{Chain: openLinkedChain(t, vfs.NewMem(), 1), t: t}
	opened.index = require.Value(OpenIndex(vfs.NewMem(), "index", opened.Chain, "test", nil))
	t.Cleanup(func() { require.NoError(t, errors.Join(opened.index.Close(), opened.Close())) })
	return opened
}

func buildAuthority(threshold uint64) *ledger.Authority {
	return &ledger.Authority{Threshold: threshold, Keys: []ledger.WeightedKey{{Key: ledger.NewPrivateKey(ledger.Seed{}).PublicKey(), Weight: 100}}}
}

func buildPayment(sender ledger.Address, sequence uint64) ledger.IncludedTransaction {
	transfer := &ledger.Transfer{To: retainedAccount, Coin: "COIN", Amount: 1}
	return ledger.IncludedTransaction{Transaction: ledger.Transaction{Sender: sender, Sequence: sequence, Operations: []ledger.Operation{{Transfer: transfer}}}}
}

func (c testChain) saveBlock(height, branch uint64, accounts []ledger.Account, transactions ...ledger.IncludedTransaction) {
	parent := require.Value(c.LoadHeader(height - 1))
	block := &ledger.Block{Header: ledger.Header{Height: height, Parent: parent.ComputeHash("test"), TimestampMs: height, Branch: branch}, Transactions: transactions}
	wrapped := require.Value(ledgersim.WrapBlock("test", block.Sign("test", ledger.NewPrivateKey(ledger.Seed{}))))
	wrapped.AuthorityAccounts = accounts
	require.NoError(c.t, errors.Join(c.SaveUpdate(Update{Extension: ledgersim.Extension{Branch: []*ledgersim.Block{wrapped}}}), c.index.SaveBlock(block)))
}

func (c testChain) saveEmptyBlocks(firstHeight, lastHeight uint64) {
	for height := firstHeight; height <= lastHeight; height++ {
		c.saveBlock(height, 0, nil)
	}
}

func (c testChain) saveSnapshotAt(height uint64) []byte {
	snapshot := codec.AppendBytes([]byte{1}, require.Value(c.LoadBlock(height)))
	require.NoError(c.t, c.SaveSnapshot(snapshot))
	return snapshot
}

func (c testChain) countRecords(prefix byte) (count int) {
	iterator := require.Value(c.database.NewIter(&pebble.IterOptions{LowerBound: []byte{prefix}, UpperBound: []byte{prefix + 1}}))
	defer iterator.Close()
	for iterator.First(); iterator.Valid(); iterator.Next() {
		count++
	}
	return count
}

func TestPruningCompletesTheHeadersOfEarlierReleasesAndKeepsWhatAStartReads(t *testing.T) {
	chain := openTestChain(t)
	chain.saveEmptyBlocks(1, 9)
	encoded := require.Value(chain.LoadBlock(3))
	require.NoError(t, chain.database.Set(buildKey(prefixHeader, nil, 3), encoded[:96], nil)) // This is the record of 5461ec3.
	require.ErrorContains(t, chain.Prune(8, nil), "a start needs block 7")
	chain.saveSnapshotAt(4)
	require.ErrorContains(t, chain.Prune(6, nil), "a start needs block 5")
	require.NoError(t, chain.Prune(5, nil))
	require.Equal(t, ledger.TrimSignedHeader(encoded), require.Value(chain.LoadSignedHeader(3)))
	for height := range uint64(11) {
		_, err := chain.LoadBlock(height)
		require.Equal(t, [...]bool{0 < height && height < 5, height == 10}, [...]bool{errors.Is(err, ErrPruned), errors.Is(err, ErrNotFound)})
	}
	require.NoError(t, errors.Join(chain.VerifyHeaders("test"), chain.VerifyPrunedHeaders(t.Context(), "test")))
	require.NoError(t, chain.database.Delete(buildKey(prefixHeader, nil, 2), nil))
	require.ErrorContains(t, chain.VerifyPrunedHeaders(t.Context(), "test"), "lacks blocks 2 to 2")
}

func TestPruningDeletesOnlyTheAccountRecordsAndAuthoritiesThatNoAnswerNeeds(t *testing.T) {
	chain := openTestChain(t)
	// The other account has threshold h after block h, up to 6. The retained account uses two of these authorities.
	for height := uint64(1); height <= 6; height++ {
		chain.saveBlock(height, 0, []ledger.Account{
			{Address: otherAccount, Height: height, Authority: buildAuthority(height)},
			{Address: retainedAccount, Height: height, Authority: buildAuthority(min(height, 2))},
		})
	}
	chain.saveBlock(6, 1, nil) // A fork orphans the newest records.
	chain.saveEmptyBlocks(7, 12)
	for _, endHeight := range []uint64{2, 8} {
		require.NoError(t, chain.Prune(endHeight, []ledger.Address{retainedAccount}))
	}
	require.Equal(t, buildAuthority(5), require.Value(chain.LoadAccountAt(otherAccount, 8)).Authority)
	require.Equal(t, buildAuthority(1), require.Value(chain.LoadAccountAt(retainedAccount, 1)).Authority)
	_, err := chain.LoadAccountAt(otherAccount, 4)
	require.Equal(t, true, errors.Is(err, ErrPruned))
	require.Equal(t, [...]int{7, 3}, [...]int{chain.countRecords(prefixAccount), chain.countRecords(prefixAuthority)})
}

func TestImportFromAPrunedChainKeepsEveryHeaderAndNoOrphan(t *testing.T) {
	source := openTestChain(t)
	source.saveEmptyBlocks(1, 20)
	snapshot := source.saveSnapshotAt(15)
	require.NoError(t, source.Prune(10, nil))
	for _, headHeight := range []uint64{3, 8, 9, 10, 11, 12} {
		destination := openTestChain(t)
		destination.saveEmptyBlocks(1, headHeight-1)
		destination.saveBlock(headHeight, 7, nil)
		fromHeight := ledger.ComputeFinalHeight(headHeight) + 1
		var exported bytes.Buffer
		require.NoError(t, errors.Join(source.Export(&exported, fromHeight), destination.Import(&exported)))
		require.NoError(t, errors.Join(destination.VerifyHeaders("test"), destination.VerifyPrunedHeaders(t.Context(), "test")))
		for height := range uint64(21) {
			encoded, err := destination.LoadBlock(height)
			if fromHeight <= height && height < 10 {
				require.Equal(t, true, errors.Is(err, ErrPruned))
			} else {
				require.Equal(t, require.Value(source.LoadSignedHeader(height)), ledger.TrimSignedHeader(encoded))
			}
		}
		if fromHeight < 10 {
			require.Equal(t, snapshot, require.Value(destination.LoadSnapshot()))
		}
	}
}

func TestImportKeepsTheOwnSnapshotIfTheSourcesNeedsPrunedBlocks(t *testing.T) {
	source, destination := openTestChain(t), openTestChain(t)
	source.saveEmptyBlocks(1, 20+replayedBlocksMax)
	destination.saveEmptyBlocks(1, 12)
	source.saveSnapshotAt(5)
	expected := destination.saveSnapshotAt(9)
	var exported bytes.Buffer
	require.NoError(t, errors.Join(destination.Prune(10, nil), source.Export(&exported, 11), destination.Import(&exported)))
	require.Equal(t, expected, require.Value(destination.LoadSnapshot()))
}

func TestMirrorTakesOnlyTheAncestorsOfItsBlocks(t *testing.T) {
	source, mirror, other := openTestChain(t), openTestChain(t), openTestChain(t)
	source.saveEmptyBlocks(1, 5)
	other.saveBlock(1, 7, nil)
	other.saveEmptyBlocks(2, 5)
	listHeaders := func(chain testChain) (headers [][]byte) {
		for height := range uint64(5) {
			headers = append(headers, require.Value(chain.LoadSignedHeader(height)))
		}
		return headers
	}
	require.NoError(t, mirror.SkipTo([]*ledgersim.Block{require.Value(ledgersim.WrapBlock("test", require.Value(source.LoadBlock(5))))}))
	_, err := mirror.LoadHeader(2)
	require.Equal(t, true, errors.Is(err, ErrPruned))
	require.ErrorContains(t, mirror.SaveEarlierHeaders("test", listHeaders(other)), "not the signed parent of block 5")
	require.NoError(t, mirror.SaveEarlierHeaders("test", listHeaders(source)))
	require.Equal(t, listHeaders(source), listHeaders(mirror))
}

func TestExpiredIndexNeverDeniesAnIncludedTransaction(t *testing.T) {
	chain := openTestChain(t)
	// Block h has sequence number h-1 of the other account. Generations start at 10, 20 and 30.
	chain.index.GenerationMs = 10
	for height := uint64(1); height <= 35; height++ {
		if height == 25 {
			require.NoError(t, chain.Prune(12, nil))
		}
		chain.saveBlock(height, 0, nil, buildPayment(otherAccount, height-1))
	}
	findTransaction := func(id ledger.Hash, sender ledger.Address, sequence uint64) Location {
		return require.Value(chain.index.FindTransaction(id, &ledgerapi.SequenceRef{Sender: sender, Sequence: sequence}))
	}
	for height := uint64(1); height <= 35; height++ {
		payment, expected, expectedConflict := buildPayment(otherAccount, height-1), Location{IsFound: true, Height: height}, Location{}
		if height < 10 {
			expected = Location{SearchedFrom: 10}
		}
		if height < 10+ledger.FinalityDepth {
			expectedConflict = Location{SearchedFrom: 10}
		}
		require.Equal(t, expected, findTransaction(payment.ComputeID("test"), otherAccount, height-1))
		require.Equal(t, expectedConflict, findTransaction(ledger.Hash{1}, otherAccount, height-1))
	}
	require.Equal(t, Location{SearchedFrom: 10}, require.Value(chain.index.FindTransaction(ledger.Hash{1}, nil)))

	var heights []uint64
	page := ledgerapi.TransferPage{NextCursor: strconv.FormatUint(math.MaxUint64, 10)}
	for page.NextCursor != "" {
		page = require.Value(chain.index.LoadTransfers(otherAccount, require.Value(strconv.ParseUint(page.NextCursor, 10, 64)), 4))
		for _, transfer := range page.Transfers {
			heights = append(heights, transfer.Height)
		}
	}
	require.Equal(t, [...]uint64{26, 35, 10, 10}, [...]uint64{uint64(len(heights)), heights[0], heights[25], page.SearchedFrom})
}

func TestForkIntoAnExpiredGenerationLeavesNoFalseMark(t *testing.T) {
	chain := openTestChain(t)
	chain.index.GenerationMs = 10
	payment := buildPayment(otherAccount, 0)
	chain.saveEmptyBlocks(1, 9)
	chain.saveBlock(10, 0, nil, payment)
	chain.saveBlock(9, 1, nil, payment)
	chain.saveBlock(10, 1, nil)
	chain.saveEmptyBlocks(11, 14)
	used := &ledgerapi.SequenceRef{Sender: otherAccount}
	require.Equal(t, Location{IsFound: true, Height: 9}, require.Value(chain.index.FindTransaction(payment.ComputeID("test"), used)))
	require.NoError(t, chain.Prune(11, nil))
	chain.saveEmptyBlocks(15, 15)
	require.Equal(t, Location{SearchedFrom: 10}, require.Value(chain.index.FindTransaction(payment.ComputeID("test"), used)))
}
