package exchange

import (
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// A leaf and a snapshot have fields for each of the first denseAssetCount assets of an account. They name any later asset only
// if the account has it, so a new asset changes no leaf, and costs nothing in the accounts that lack it.

// splitBalances returns one balance for each of the first denseCount assets, and the other balances. It may use scratch,
// which must be zero.
func splitBalances(balances []storedBalance, denseCount int, scratch *[protocol.PrimaryAssetsMax]storedBalance) (denseBalances, sparseBalances []storedBalance) {
	if len(balances) >= denseCount && int(balances[denseCount-1].asset) == denseCount-1 {
		return balances[:denseCount], balances[denseCount:]
	}
	for ; len(balances) > 0 && int(balances[0].asset) < denseCount; balances = balances[1:] {
		scratch[balances[0].asset] = balances[0]
	}
	return scratch[:denseCount], balances
}

// appendLeaf appends the leaf that package proof decodes. The held amounts follow from the orders, but with
// them one path proves the whole balance.
func (t *accountTable) appendLeaf(buffer []byte, index int) []byte {
	denseBalances, sparseBalances := splitBalances(t.balances.Get(index), t.denseAssetCount, new([protocol.PrimaryAssetsMax]storedBalance))
	buffer = append(buffer, t.balances.GetHeader(index)[:]...)
	for asset := range denseBalances {
		buffer = codec.AppendUint(buffer, denseBalances[asset].Available)
	}
	if !t.hasLongLeaves {
		return buffer
	}
	for asset := range denseBalances {
		buffer = codec.AppendUint(buffer, denseBalances[asset].Held)
	}
	for asset := range denseBalances {
		buffer = codec.AppendUint(buffer, uint64(denseBalances[asset].feeRemainder))
	}
	for _, balance := range sparseBalances {
		buffer = codec.AppendUint(append(buffer, byte(balance.asset)), balance.Available)
		buffer = codec.AppendUint(codec.AppendUint(buffer, balance.Held), uint64(balance.feeRemainder))
	}
	return buffer
}

// accountFormat is the layout of an account in a snapshot.
type accountFormat struct {
	assetCount, denseAssetCount int
	hasFeeRemainders            bool
}

func (t *accountTable) getFormat(assetCount int, hasFeeRemainders bool) accountFormat {
	return accountFormat{assetCount, t.denseAssetCount, hasFeeRemainders}
}

// appendBalances appends balances, of which none is empty.
func (f accountFormat) appendBalances(buffer []byte, balances []storedBalance) []byte {
	denseBalances, sparseBalances := splitBalances(balances, f.denseAssetCount, new([protocol.PrimaryAssetsMax]storedBalance))
	for asset := range denseBalances {
		buffer = f.appendBalance(buffer, &denseBalances[asset])
	}
	if f.assetCount > f.denseAssetCount {
		buffer = codec.AppendCount(buffer, len(sparseBalances))
	}
	for index := range sparseBalances {
		buffer = f.appendBalance(append(buffer, byte(sparseBalances[index].asset)), &sparseBalances[index])
	}
	return buffer
}

func (f accountFormat) appendBalance(buffer []byte, balance *storedBalance) []byte {
	if buffer = codec.AppendUint(buffer, balance.Available); f.hasFeeRemainders {
		return codec.AppendUint(buffer, uint64(balance.feeRemainder))
	}
	return buffer
}

// readBalances appends to balances those that are not empty. The held amounts are 0.
func (f accountFormat) readBalances(reader *codec.Reader, balances []storedBalance) []storedBalance {
	for asset := range f.denseAssetCount {
		if balance := f.readBalance(reader, asset); !balance.isEmpty() {
			balances = append(balances, balance)
		}
	}
	if f.assetCount == f.denseAssetCount {
		return balances
	}
	assetMin := f.denseAssetCount
	for range reader.ReadCount("balances", f.assetCount-f.denseAssetCount) {
		asset := int(reader.ReadUint8())
		if asset < assetMin || asset >= f.assetCount {
			reader.Failf("balance has asset %d, expected %d to %d", asset, assetMin, f.assetCount-1)
			break
		}
		if balance := f.readBalance(reader, asset); !balance.isEmpty() {
			balances = append(balances, balance)
		}
		assetMin = asset + 1
	}
	return balances
}

func (f accountFormat) readBalance(reader *codec.Reader, asset int) storedBalance {
	balance := storedBalance{Balance: Balance{Available: reader.ReadUint()}, asset: protocol.AssetID(asset)}
	if f.hasFeeRemainders {
		remainder := reader.ReadUint()
		if remainder >= protocol.BasisPointsPerUnit {
			reader.Failf("fee remainder is %d, expected less than %d", remainder, protocol.BasisPointsPerUnit)
		}
		balance.feeRemainder = uint16(remainder)
	}
	return balance
}

// readFrom fills an empty table, except for idByOwner, which indexOwners builds.
func (t *accountTable) readFrom(reader *codec.Reader, format accountFormat) {
	var balances []storedBalance
	for index := range reader.ReadCount("accounts", reader.Len()/ledger.AddressSize) {
		var owner ledger.Address
		reader.ReadFixed(owner[:])
		if balances = format.readBalances(reader, balances[:0]); reader.Err() != nil {
			return
		}
		t.balances.Extend(index + 1)
		*t.balances.GetHeader(index) = owner
		t.initializeBalances(book.AccountID(index), balances)
	}
}

// indexOwners follows readFrom. It returns an account whose owner also has an earlier one, or noAccount.
func (t *accountTable) indexOwners() (duplicate book.AccountID) {
	duplicate = noAccount
	t.idByOwner.Reserve(t.count())
	var queue dense.PrefetchQueue
	queue.ProcessInStages(0, t.count(),
		func(index int) { t.idByOwner.Prefetch(&queue, dense.ComputeHash(*t.balances.GetHeader(index))) },
		func(index int) {
			if owner := *t.balances.GetHeader(index); t.find(owner) == noAccount {
				t.idByOwner.Insert(owner, uint32(index))
			} else {
				duplicate = book.AccountID(index)
			}
		})
	return duplicate
}
