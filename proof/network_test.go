package proof

import (
	"encoding/binary"
	"encoding/json"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/prover"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// testNetwork is a producer, and the parts of one node that build proofs.
type testNetwork struct {
	*replaytest.Producer
	t         testing.TB
	chain     *replay.Chain
	certifier prover.Certifier
	balances  prover.Balances
	head      *ledger.Block
	// isStalled keeps the batches out of the blocks.
	isStalled bool
}

// testCase is the input of VerifyBalances.
type testCase struct {
	Address     ledger.Address   `json:"address"`
	Proof       api.BalanceProof `json:"proof"`
	Certificate api.Certificate  `json:"certificate"`
	NowMs       int64            `json:"now_ms"`
}

func getAddress(index int) (address ledger.Address) {
	binary.BigEndian.PutUint32(address[:], uint32(index+1))
	return address
}

func newNetwork(t testing.TB, accountCount int) *testNetwork {
	genesis := replaytest.NewGenesis(2, 0)
	genesis.Parameters[protocol.CheckpointIntervalBlocks] = 10
	for index := range accountCount {
		balances := []uint64{replaytest.KAL: uint64(1_000 + index), replaytest.ASH: 0}
		genesis.Allocations = append(genesis.Allocations, protocol.Allocation{Owner: getAddress(index), Balances: balances})
	}
	return &testNetwork{Producer: replaytest.NewProducer(genesis), t: t, chain: require.Value(replay.New(genesis))}
}

func (n *testNetwork) applyBlock(encoded []byte) {
	block := require.Value(n.chain.Apply(encoded))
	n.head = block.Source
	n.balances.ObserveBlock(n.chain.State(), block, n.certifier.ObserveBlock(block), block.Height)
}

func (n *testNetwork) produceUntil(height uint64) {
	for n.Height() < height {
		var transactions []ledger.IncludedTransaction
		for _, batch := range n.chain.State().Payouts().Outstanding() {
			if !n.isStalled {
				transactions = append(transactions, replaytest.IncludeBatch(batch))
			}
		}
		n.applyBlock(n.Produce(transactions...))
	}
}

// requestProof returns what a client receives from the node.
func (n *testNetwork) requestProof(owner ledger.Address) testCase {
	n.t.Helper()
	state := n.balances.GetNewest()
	index := n.chain.State().FindAccountIndex(owner)
	claim, found := state.BuildProof(owner, index)
	require.Equal(n.t, true, found)
	certificate, _ := state.FindCertificate(claim.Checkpoint.Height)
	received := testCase{Address: owner, NowMs: int64(n.head.TimestampMs)}
	require.NoError(n.t, json.Unmarshal(require.Value(json.Marshal(claim)), &received.Proof))
	require.NoError(n.t, json.Unmarshal(require.Value(certificate.Encode(claim.Checkpoint.Height)), &received.Certificate))
	return received
}

func (c *testCase) verifyBalances(verifier *Verifier) (*Balances, error) {
	return verifier.VerifyBalances(c.Address, &c.Proof, &c.Certificate, time.UnixMilli(c.NowMs))
}
