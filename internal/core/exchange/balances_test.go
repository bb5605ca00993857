package exchange

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const sparseAssetCount, sparseAccountCount = 102, 3

// availableAmounts is a dense model of an accountTable.
type availableAmounts [sparseAccountCount][sparseAssetCount]uint64

func newSparseTable(assetCount int) *accountTable {
	table := newAccountTable(min(assetCount, protocol.PrimaryAssetsMax))
	table.startUndoLog(new(balanceLog))
	for index := range byte(sparseAccountCount) {
		table.create(ledger.Address{1, index})
	}
	return table
}

func (m *availableAmounts) modifyRandomly(table *accountTable, random *rand.Rand) {
	for range random.IntN(60) {
		account, asset := random.IntN(sparseAccountCount), random.IntN(1+random.IntN(sparseAssetCount))
		amount := random.Uint64N(3)
		table.adjust(book.AccountID(account), protocol.AssetID(asset), Balance{Available: amount}, Balance{Available: m[account][asset]})
		m[account][asset] = amount
	}
}

func (m *availableAmounts) checkTable(t *testing.T, table *accountTable) {
	t.Helper()
	for account, amounts := range m {
		var actual [sparseAssetCount]uint64
		for asset := range actual {
			actual[asset] = table.getBalance(book.AccountID(account), protocol.AssetID(asset)).Available
		}
		require.Equal(t, amounts, actual)
		require.Equal(t, len(slices.DeleteFunc(amounts[:], func(amount uint64) bool { return amount == 0 })), len(table.balances.Get(account)))
	}
}

func TestSparseBalancesSurviveSavepointsUndoAndASnapshot(t *testing.T) {
	random, table := rand.New(rand.NewPCG(1, 2)), newSparseTable(sparseAssetCount)
	var model availableAmounts
	for range 200 {
		model.modifyRandomly(table, random)
		initial, initialRoot, view := model, table.computeRoot(true), newAccountView(table, table.getFormat(sparseAssetCount, true))
		table.startUndoLog(table.undoLog)
		model.modifyRandomly(table, random)
		reverted, savepoint := model, table.markSavepoint()
		reverted.modifyRandomly(table, random)
		table.revert(table.undoLog, savepoint, sparseAccountCount)
		model.modifyRandomly(table, random)
		model.checkTable(t, table)

		for entry := range table.undoLog.All() {
			view.recordPrevious(entry)
		}
		decoded, reader := newAccountTable(protocol.PrimaryAssetsMax), codec.NewReader(view.appendPart(codec.AppendCount(nil, sparseAccountCount), 0))
		decoded.readFrom(reader, view.format)
		require.NoError(t, reader.Finish())
		table.revert(table.undoLog, 0, sparseAccountCount)
		for _, restored := range []*accountTable{table, decoded} {
			initial.checkTable(t, restored)
			require.Equal(t, initialRoot, restored.computeRoot(true))
		}
		model = initial
	}
}

func TestLaterAssetChangesOnlyTheLeavesOfItsHolders(t *testing.T) {
	small, large := newSparseTable(protocol.PrimaryAssetsMax), newSparseTable(sparseAssetCount)
	require.Equal(t, small.computeRoot(true), large.computeRoot(true))
	large.addAvailable(1, 100, 7)
	large.holdFunds(1, 100, 2)
	require.Equal(t, small.appendLeaf(nil, 0), large.appendLeaf(nil, 0))
	require.Equal(t, append(small.appendLeaf(nil, 1), 100, 5, 2, 0), large.appendLeaf(nil, 1))
}

func FuzzReadBalances(f *testing.F) {
	f.Add(append(make([]byte, 2*protocol.PrimaryAssetsMax), 2, 9, 1, 0, 101, 0, 1))
	f.Add(append(make([]byte, 2*protocol.PrimaryAssetsMax), 2, 9, 1, 0, 9, 1, 0))
	f.Add(append(make([]byte, 2*protocol.PrimaryAssetsMax), 1, 102, 1, 0))
	f.Add(append(make([]byte, 2*protocol.PrimaryAssetsMax), 1, 9, 1, 0x90, 0x4e))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		reader := codec.NewReader(encoded)
		balances := accountFormat{sparseAssetCount, protocol.PrimaryAssetsMax, true}.readBalances(reader, nil)
		for index, balance := range balances {
			isOrdered := index == 0 || balances[index-1].asset < balance.asset
			if reader.Err() == nil && (!isOrdered || balance.isEmpty() || balance.asset >= sparseAssetCount || balance.feeRemainder >= protocol.BasisPointsPerUnit) {
				t.Fatalf("balances %+v were accepted", balances)
			}
		}
	})
}
