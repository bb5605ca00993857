package proof

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func (n *testNetwork) depositCoins(accountIndex int, amount uint64) {
	n.applyBlock(n.Produce(n.NewDeposit(getAddress(accountIndex), replaytest.Coin, amount, "")))
}

func (n *testNetwork) expectCoins(accountIndex int, height uint64, expected string) {
	n.t.Helper()
	received := n.requestProof(getAddress(accountIndex))
	balances, err := received.verifyBalances(NewVerifier(n.chain.Genesis()))
	require.NoError(n.t, err)
	require.Equal(n.t, height, balances.Height)
	require.Equal(n.t, expected, balances.Balances[replaytest.Coin].Total)
}

func TestProofShowsTheStateAtTheCheckpointInTreesOfEverySize(t *testing.T) {
	for _, accountCount := range []int{1, 4, 5, 64, 255, 256, 257, 1_024, 4_100} {
		t.Run(fmt.Sprint(accountCount), func(t *testing.T) {
			network := newNetwork(t, accountCount)
			network.depositCoins(accountCount-1, 1_000)
			network.produceUntil(10)
			network.depositCoins(accountCount-1, 2_000)
			network.produceUntil(13)
			network.depositCoins(accountCount, 5_000)
			network.expectCoins(accountCount-1, 10, "1.000")
			if _, found := network.balances.GetNewest().BuildProof(getAddress(accountCount), accountCount); found {
				t.Error("an account that is newer than the checkpoint has a proof")
			}
			network.produceUntil(24)
			network.expectCoins(accountCount-1, 20, "3.000")
			network.expectCoins(accountCount, 20, "5.000")
			for index := 0; index < accountCount-1; index += 251 {
				network.expectCoins(index, 20, "0.000")
			}
		})
	}
}

func TestProofFollowsAForkOfTheCheckpointAndOfItsBatch(t *testing.T) {
	network := newNetwork(t, 1)
	network.produceUntil(9)
	network.depositCoins(0, 1_000)
	network.produceUntil(11)
	network.Fork(2)
	network.depositCoins(0, 2_000)
	network.produceUntil(13)
	network.Fork(2)
	network.applyBlock(network.Produce())
	network.produceUntil(14)
	if network.balances.GetNewest() != nil {
		t.Fatal("an orphaned block certified a checkpoint")
	}
	network.produceUntil(15)
	network.expectCoins(0, 10, "2.000")
}

func TestStalledExchangeSealsFewCheckpointsAndProvesAgainAfterwards(t *testing.T) {
	network := newNetwork(t, 1)
	network.isStalled = true
	network.produceUntil(95)
	require.Equal(t, 2, len(network.chain.State().Payouts().Outstanding()))
	network.isStalled = false
	network.produceUntil(104)
	network.expectCoins(0, 100, "0.000")
}

func TestNothingIsProvedAfterATheft(t *testing.T) {
	network := newNetwork(t, 1)
	network.produceUntil(14)
	network.expectCoins(0, 10, "0.000")
	network.applyBlock(network.Produce(network.NewOperations(network.chain.Genesis().Custody.Address, protocol.NoOp{})))
	if network.balances.GetNewest() != nil {
		t.Error("the node still offers proofs")
	}
}

func TestCheckpointFromBeforeTheHandoverOfCustodyIsRefused(t *testing.T) {
	for _, height := range []uint64{0, 50} {
		network := newNetwork(t, 1)
		genesis, checkpoint := *network.chain.Genesis(), protocol.Checkpoint{Height: height, StateHash: ledger.Hash{1}}
		operation := ledger.Operation{Data: protocol.EncodeCheckpointData(checkpoint)}
		certificate := network.certifyTransactions(network.NewTransaction(genesis.Custody.Address, operation))
		genesis.Start.Height = 1
		_, err := NewVerifier(&genesis).VerifyCheckpoint(checkpoint, &certificate)
		require.ErrorContains(t, err, "start height 1")
	}
}

func BenchmarkMillionAccounts(b *testing.B) {
	network := newNetwork(b, 1_000_000)
	network.produceUntil(14)
	state, received := network.chain.State(), network.requestProof(getAddress(500_000))
	verifier := NewVerifier(network.chain.Genesis())
	b.Run("copy all accounts", func(b *testing.B) {
		for b.Loop() {
			state.CaptureAccountProver(nil)
		}
	})
	b.Run("copy no account", func(b *testing.B) {
		for b.Loop() {
			state.CaptureAccountProver(network.balances.GetNewest().Accounts)
		}
	})
	b.Run("build", func(b *testing.B) {
		for b.Loop() {
			network.balances.GetNewest().BuildProof(received.Address, 500_000)
		}
		b.ReportMetric(float64(len(require.Value(json.Marshal(received.Proof)))), "proof-bytes")
	})
	b.Run("verify", func(b *testing.B) {
		for b.Loop() {
			require.Value(received.verifyBalances(verifier))
		}
	})
}
