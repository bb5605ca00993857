package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestIndexWithoutAHashIsRefused(t *testing.T) {
	const chainID = "test"
	fileSystem := vfs.NewMem()
	chain := require.Value(OpenChain(fileSystem, "chain", nil))
	defer chain.Close()
	key := ledger.NewPrivateKey(ledger.Seed{1})
	genesis := &ledgersim.Genesis{Version: 1, ChainID: chainID, ProducerKey: key.PublicKey(), Coins: []ledger.Coin{{Symbol: "COIN"}}}
	source := require.Value(ledgersim.New(genesis, key, ledgersim.Options{}))
	first, _ := source.GetBlock(0)
	require.NoError(t, chain.SaveUpdate(Update{Extension: ledgersim.Extension{Branch: []*ledgersim.Block{first}}}))
	extension := source.ExtendChain(1)
	require.NoError(t, chain.SaveUpdate(Update{Extension: extension}))
	index := require.Value(OpenIndex(fileSystem, "index", chain, chainID, nil))
	defer index.Close()
	require.NoError(t, index.SaveBlock(require.Value(ledger.DecodeBlock(extension.Branch[0].Encoded))))
	require.Equal(t, 1, require.Value(index.LoadHeight()))

	require.NoError(t, index.database.Delete([]byte{prefixIndexedHash}, pebble.NoSync))
	_, err := index.LoadHeight()
	require.Equal(t, true, errors.Is(err, ErrNotFound))
}
