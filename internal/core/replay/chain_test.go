package replay_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func newChain(t testing.TB) (*replay.Chain, *replaytest.Producer) {
	t.Helper()
	genesis := replaytest.NewGenesis(1, 1)
	chain, err := replay.New(genesis)
	if err != nil {
		t.Fatal(err)
	}
	return chain, replaytest.NewProducer(genesis)
}

// checkApply also checks that a block that is refused changes nothing.
func checkApply(t *testing.T, chain *replay.Chain, encoded []byte, expected error) {
	t.Helper()
	snapshot, final := chain.State().EncodeSnapshot(), chain.Final()
	if _, err := chain.Apply(encoded); !errors.Is(err, expected) {
		t.Fatalf("Apply returned %v, expected %v", err, expected)
	}
	if expected != nil && (!slices.Equal(chain.State().EncodeSnapshot(), snapshot) || chain.Final() != final) {
		t.Fatalf("a block refused with %q changed the chain", expected)
	}
}

func TestApplyRefusesEveryCorruptionOfABlock(t *testing.T) {
	chain, producer := newChain(t)
	encoded := producer.Produce(producer.NewDeposit(replaytest.TraderAddress(0), replaytest.Coin, 5, "deposit"))
	for index := range encoded {
		modified := slices.Clone(encoded)
		modified[index] ^= 1
		checkApply(t, chain, modified, replay.ErrInvalidBlock)
		checkApply(t, chain, encoded[:index], replay.ErrInvalidBlock)
	}
	unsigned := ledger.Block{Header: ledger.Header{Height: 1, Parent: chain.Head().BlockHash}}
	checkApply(t, chain, unsigned.Sign(replaytest.ChainID, replaytest.TraderKey(0)), replay.ErrInvalidBlock)
	checkApply(t, chain, unsigned.Sign("another-chain", replaytest.ProducerKey()), replay.ErrInvalidBlock)
	checkApply(t, chain, encoded, nil)
}

func TestApplyRefusesGapsAndRepetitions(t *testing.T) {
	chain, producer := newChain(t)
	first, second := producer.Produce(), producer.Produce()
	checkApply(t, chain, second, replay.ErrGap)
	checkApply(t, chain, first, nil)
	checkApply(t, chain, second, nil)
	for range 300 {
		checkApply(t, chain, first, replay.ErrKnownBlock)
		checkApply(t, chain, producer.Produce(), nil)
	}
	for height := range producer.Height() + 2 {
		checkpoint, found := chain.GetCheckpoint(height)
		if found != (height <= producer.Height() && height+256 > producer.Height()) ||
			(found && checkpoint.Height != height) {
			t.Errorf("GetCheckpoint(%d) = %+v, %t at head %d", height, checkpoint, found, producer.Height())
		}
	}
}

func TestApplyFollowsForksOfNonFinalBlocksOnly(t *testing.T) {
	chain, producer := newChain(t)
	trader := replaytest.TraderAddress(0)
	for range 5 {
		checkApply(t, chain, producer.Produce(producer.NewDeposit(trader, replaytest.Coin, 1, "")), nil)
	}
	producer.Fork(2)
	fourth, fifth := producer.Produce(), producer.Produce()
	checkApply(t, chain, fifth, replay.ErrUnknownParent)
	checkApply(t, chain, fourth, nil)
	balance := chain.State().GetAccount(trader).Balances[replaytest.Coin].Available
	if chain.Head().Height != 4 || chain.Final().Height != 3 || balance != 3 {
		t.Fatalf("head is %d, final height %d and balance %d; expected 4, 3 and 3",
			chain.Head().Height, chain.Final().Height, balance)
	}

	// Block 3 stays final although the head is now only one block above it.
	producer.Fork(3)
	checkApply(t, chain, producer.Produce(), replay.ErrFinalFork)
	checkApply(t, chain, producer.Produce(), replay.ErrFinalFork)
}

func TestRestoredBlockIsFinal(t *testing.T) {
	chain, producer := newChain(t)
	checkApply(t, chain, producer.Produce(), nil)
	restored, err := replay.Restore(chain.Genesis(), chain.State().EncodeSnapshot())
	if err != nil || restored.Final() != chain.Head() {
		t.Fatalf("Restore failed or has another final block: %v", err)
	}
	producer.Fork(1)
	checkApply(t, restored, producer.Produce(), replay.ErrFinalFork)
}

func TestChainStopsBeforeAnUnsupportedRulesVersion(t *testing.T) {
	chain, producer := newChain(t)
	vote := protocol.Vote{Parameter: protocol.RulesVersion, Value: protocol.SupportedRulesVersion + 1, ActivationHeight: 10}
	checkApply(t, chain, producer.Produce(producer.NewOperations(replaytest.OwnerKey(0).Address(), vote)), nil)
	support := protocol.AnnounceSupport{RulesVersion: vote.Value}
	checkApply(t, chain, producer.Produce(producer.NewOperations(replaytest.SigningKey(0).Address(), support)), nil)
	for producer.Height()+1 < vote.ActivationHeight {
		checkApply(t, chain, producer.Produce(), nil)
	}
	checkApply(t, chain, producer.Produce(), replay.ErrUpgradeRequired)
}

func FuzzApply(f *testing.F) {
	chain, producer := newChain(f)
	original := producer.Produce(producer.NewOperations(replaytest.TraderAddress(0), protocol.CancelAll{}))
	f.Add(original)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if !slices.Equal(encoded, original) {
			checkApply(t, chain, encoded, replay.ErrInvalidBlock)
		}
	})
}
