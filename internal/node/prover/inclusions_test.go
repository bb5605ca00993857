package prover

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

// testChain is an Archive of encoded blocks from height 1.
type testChain struct {
	*replaytest.Producer
	blocks [][]byte
	recent RecentBlocks
	proofs *Inclusions
}

func newTestChain() *testChain {
	genesis := replaytest.NewGenesis(1, 0)
	chain := &testChain{Producer: replaytest.NewProducer(genesis)}
	chain.proofs = NewInclusions(genesis.DescribeNetwork(), &chain.recent)
	return chain
}

func (c *testChain) GetBlock(_ context.Context, height uint64) ([]byte, error) {
	return c.blocks[height-1], nil
}

func (c *testChain) GetHeads(_ context.Context, height uint64) (ledgerapi.SignedHeads, error) {
	height = min(height, c.Height())
	return ledgerapi.SignedHeads{Headers: slices.Clone(c.blocks[max(height, ledgerapi.SignedHeadsMax)-ledgerapi.SignedHeadsMax : height])}, nil
}

// addBlock produces a block with about sizeBytes of data, and returns the location of its first transaction.
func (c *testChain) addBlock(sizeBytes int) Location {
	transactions := []ledger.IncludedTransaction{c.NewOperations(ledger.Address{1}, protocol.NoOp{})}
	for range sizeBytes / ledger.DataBytesMax {
		transactions = append(transactions, c.NewTransaction(ledger.Address{2}, ledger.Operation{Data: make([]byte, ledger.DataBytesMax)}))
	}
	c.blocks = append(c.blocks[:c.Height()], c.Produce(transactions...))
	block := require.Value(ledger.DecodeBlock(c.blocks[len(c.blocks)-1]))
	c.recent.AddBlock(block, block.ComputeHash(replaytest.ChainID))
	return Location{Height: block.Height, ID: transactions[0].ComputeID(replaytest.ChainID)}
}

func TestMemoryStaysBoundedWhileEveryBlockIsProved(t *testing.T) {
	chain := newTestChain()
	var locations []Location
	for range 7 {
		locations = append(locations, chain.addBlock(15<<20))
	}
	require.Equal(t, recentBlocksMin, len(chain.recent.GetBranch()))
	for _, location := range locations[:5] {
		claim, _, err := chain.proofs.ProveFinal(t.Context(), chain, location)
		require.NoError(t, err)
		require.Equal(t, require.Value(ledger.DecodeHeader(claim.Headers[0])).BodyHash, ledger.FoldMerklePath(claim.Leaf, claim.Path))
	}
	if count, sizeBytes := chain.proofs.opened.Len(), chain.proofs.openedBytes; count != 4 || sizeBytes > cachedBytesMax {
		t.Errorf("the cache has %d blocks and %d bytes, expected 4 and at most %d", count, sizeBytes, cachedBytesMax)
	}
	for range recentBlocksMax + 1 {
		chain.addBlock(0)
	}
	require.Equal(t, recentBlocksMax, len(chain.recent.GetBranch()))
}

func TestOnlyAFinalBlockOfTheCurrentBranchIsProved(t *testing.T) {
	chain := newTestChain()
	expectOtherBranch := func(location Location) {
		t.Helper()
		if _, _, err := chain.proofs.ProveFinal(t.Context(), chain, location); !errors.Is(err, ErrOtherBranch) {
			t.Errorf("error is %v, expected ErrOtherBranch", err)
		}
	}
	chain.addBlock(0)
	orphan := chain.addBlock(0)
	chain.addBlock(0)
	expectOtherBranch(orphan)
	included, _, err := chain.proofs.ProveIncluded(t.Context(), chain, orphan)
	require.NoError(t, err)
	require.Equal(t, 1, len(included.Headers))

	orphanedBlock := chain.blocks[orphan.Height-1]
	chain.Fork(2)
	replacement := chain.addBlock(0)
	chain.addBlock(0)
	chain.addBlock(0)
	expectOtherBranch(orphan)

	// An endpoint that still has the orphan sends it after another has sent the final headers.
	chain.proofs = NewInclusions(chain.proofs.network, new(RecentBlocks))
	require.Value(chain.proofs.loadFinalHeaders(t.Context(), chain, replacement.Height))
	chain.blocks[orphan.Height-1] = orphanedBlock
	expectOtherBranch(orphan)
}

// BenchmarkFullBlock measures the first and each later proof in a block of about 4 MiB of small transactions.
func BenchmarkFullBlock(b *testing.B) {
	chain := newTestChain()
	transactions := make([]ledger.IncludedTransaction, 80_000)
	for index := range transactions {
		transactions[index] = chain.NewTransaction(ledger.Address{1}, ledger.Operation{Data: make([]byte, 18)})
	}
	block := require.Value(ledger.DecodeBlock(chain.Produce(transactions...)))
	chain.recent.AddBlock(block, block.ComputeHash(replaytest.ChainID))
	location := Location{Height: block.Height, ID: transactions[0].ComputeID(replaytest.ChainID)}
	b.Run("publish", func(b *testing.B) {
		for b.Loop() {
			new(RecentBlocks).AddBlock(block, ledger.Hash{})
		}
	})
	proveIncluded := func(proofs *Inclusions) *api.InclusionProof {
		claim, _, err := proofs.ProveIncluded(b.Context(), chain, location)
		require.NoError(b, err)
		return claim
	}
	b.Run("first", func(b *testing.B) {
		for b.Loop() {
			proveIncluded(NewInclusions(chain.proofs.network, &chain.recent))
		}
	})
	b.Run("later", func(b *testing.B) {
		claim := proveIncluded(chain.proofs)
		for b.Loop() {
			proveIncluded(chain.proofs)
		}
		b.ReportMetric(float64(len(require.Value(json.Marshal(claim)))), "json_bytes")
	})
}
