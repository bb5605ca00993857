package store_test

import (
	"encoding/binary"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kaldera-market/kaldera/evm/internal/derive"
	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/evm/internal/store"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

var (
	factory     = evmtest.NewLogFactory()
	producerKey = ledger.NewPrivateKey(ledger.Seed{1})
	tradeKey    = ledger.NewPrivateKey(ledger.Seed{2})
	depositor   = common.Address{3}
)

func drawInput(random *rand.Rand) derive.Input {
	input := derive.Input{TimestampMs: random.Uint64N(2_000_000)}
	binary.BigEndian.PutUint64(input.Origin[:], random.Uint64())
	for range random.IntN(4) {
		candidates := []*types.Log{
			factory.NewDepositLog(1, depositor, big.NewInt(random.Int64N(100))),
			factory.NewDepositLog(0, depositor, big.NewInt(random.Int64N(2e9))),
			factory.NewBundleLog(evmtest.SignOperations(factory.GetChainID(), tradeKey, random.Uint64N(4), protocol.NoOp{Nonce: random.Uint64()})),
			factory.NewSubstituteLog(evmtest.DeriveAddress("owner", random.IntN(4)), evmtest.NewSignerSet(random.IntN(4), 1).Keys[0].PublicKey()),
			factory.NewBatchLog(random.Uint64(), ledger.Operation{Authority: evmtest.NewSignerSet(random.IntN(3), 2).Authority}),
		}
		input.Receipts = append(input.Receipts, candidates[random.IntN(len(candidates)):][:1])
	}
	return input
}

// content is everything that a store shows.
type content struct {
	Head        derive.Tip
	Tips        []derive.Tip
	Blocks      [][]byte
	Sequences   []uint64
	Substitutes []ledger.PublicKey
	Heights     []uint64
	Remainder   uint64
}

func readContent(t *testing.T, chain *store.Store, ids []ledger.Hash) (result content) {
	require.NoError(t, chain.Read(func(view *store.View) {
		result.Head, result.Remainder = view.Head, view.GetRemainder(ledger.Address(depositor), 0)
		for height := range view.Head.Height + 2 {
			tip, _ := view.GetTip(height)
			result.Tips, result.Blocks = append(result.Tips, tip), append(result.Blocks, view.GetBlock(height))
		}
		for index := range 4 {
			owner := evmtest.DeriveAddress("owner", index)
			result.Substitutes = append(result.Substitutes, view.GetSubstitute(owner))
			result.Sequences = append(result.Sequences, view.GetSequence(derive.Lane{Address: owner}))
		}
		result.Sequences = append(result.Sequences, view.GetSequence(derive.Lane{Address: ledger.Address(depositor)}),
			view.GetSequence(derive.Lane{Address: tradeKey.Address(), Index: protocol.LaneData}))
		for _, id := range ids {
			result.Heights = append(result.Heights, view.FindTransaction(id))
		}
	}))
	return result
}

func TestForksAndPowerLossesLeaveTheStateOfTheCanonicalChain(t *testing.T) {
	for seed := range uint64(8) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		chain := require.Value(store.Open(disk, "store", factory.Deployment, producerKey))
		var canonical []derive.Input
		// ids also holds the transactions of the orphans.
		var ids []ledger.Hash
		for range 25 {
			keptCount := len(canonical) - min(len(canonical), random.IntN(ledger.FinalityDepth+1))
			var branch []derive.Input
			for range len(canonical) - keptCount + 1 + random.IntN(2) {
				branch = append(branch, drawInput(random))
			}
			require.NoError(t, chain.ExtendChain(factory.Start.Height+uint64(keptCount), branch))
			canonical = slices.Concat(canonical[:keptCount], branch)
			shown := readContent(t, chain, nil)
			for _, included := range require.Value(ledger.DecodeBlock(shown.Blocks[shown.Head.Height])).Transactions {
				ids = append(ids, included.ComputeID(factory.GetChainID()))
			}
			if random.IntN(3) == 0 {
				disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(2), RNG: random})
				require.NoError(t, chain.Close())
				chain = require.Value(store.Open(disk, "store", factory.Deployment, producerKey))
				require.Equal(t, shown, readContent(t, chain, nil))
			}
		}
		fresh := require.Value(store.Open(vfs.NewMem(), "store", factory.Deployment, producerKey))
		require.NoError(t, fresh.ExtendChain(factory.Start.Height, canonical))
		require.Equal(t, readContent(t, fresh, ids), readContent(t, chain, ids))
		require.NoError(t, fresh.Close())
		require.NoError(t, chain.Close())
	}
}

func TestBranchReplacesNoFinalBlockAndNeverShortensTheChain(t *testing.T) {
	chain := require.Value(store.Open(vfs.NewMem(), "store", factory.Deployment, producerKey))
	defer chain.Close()
	random := rand.New(rand.NewPCG(1, 0))
	inputs := []derive.Input{drawInput(random), drawInput(random), drawInput(random), drawInput(random)}
	require.ErrorContains(t, chain.ExtendChain(9, inputs), "do not extend")
	require.NoError(t, chain.ExtendChain(10, inputs))
	require.ErrorContains(t, chain.ExtendChain(11, inputs), "do not extend")
	require.ErrorContains(t, chain.ExtendChain(12, inputs[:2]), "do not extend")
	require.ErrorContains(t, chain.ExtendChain(15, inputs), "do not extend")
	require.NoError(t, chain.ExtendChain(12, inputs[:3]))
}

func TestStoreBelongsToOneDeploymentAndKey(t *testing.T) {
	disk := vfs.NewMem()
	require.NoError(t, require.Value(store.Open(disk, "store", factory.Deployment, producerKey)).Close())
	_, err := store.Open(disk, "store", factory.Deployment, tradeKey)
	require.ErrorContains(t, err, "another deployment, producer key or format")
	other := evmtest.NewLogFactory().Deployment
	other.Coins[0].Scale++
	_, err = store.Open(disk, "store", other, producerKey)
	require.ErrorContains(t, err, "another deployment, producer key or format")
}
