package ledgersim_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func newVersion1Fixture(t *testing.T, options ledgersim.Options) *fixture {
	genesis, keys := ledgertest.NewGenesis(3)
	genesis.Version = 1
	return &fixture{Ledger: require.Value(ledgersim.New(genesis, ledgertest.NewProducerKey(), options)), t: t, keys: keys}
}

func (f *fixture) signWithExpiryTime(keyIndex int, sequence, expiryTimeMs uint64) *ledger.SignedTransaction {
	return ledger.SignTransaction(ledgertest.ChainID, ledger.Transaction{
		Sender: f.keys[keyIndex].Address(), Sequence: sequence, ExpiryTimeMs: expiryTimeMs, Operations: newData("timed"),
	}, f.keys[keyIndex])
}

func listIntervals(blocks ...*ledgersim.Block) (intervalsMs []uint64) {
	for _, block := range blocks {
		intervalsMs = append(intervalsMs, block.IntervalMs)
	}
	return intervalsMs
}

func TestNoBlockIncludesATransactionAfterItsExpiryTime(t *testing.T) {
	f := newFixture(t, 3, ledgersim.Options{})
	f.ProduceBlock(1000)
	require.Equal(t, "expiry time is 1970-01-01T00:00:00.999Z, but the ledger's time is 1970-01-01T00:00:01.000Z; check the sender's clock",
		f.Submit(f.signWithExpiryTime(1, 0, 999))[0].Message)
	late, successor, punctual := f.signWithExpiryTime(1, 0, 1999), f.signWithExpiryTime(1, 1, 9000), f.signWithExpiryTime(2, 0, 2000)
	f.expectAccepted(late, successor, punctual)
	f.expectContents(f.ProduceBlock(2000), punctual)
	f.expectCode(ledger.SubmitExpired, late)

	replacement := f.signWithExpiryTime(1, 0, 2000)
	f.expectAccepted(replacement)
	f.expectContents(f.ProduceBlock(0), replacement, successor) // The timestamp is raised to the parent's.
}

func TestForkKeepsATransactionThatExpiresWithItsBlock(t *testing.T) {
	f := newFixture(t, 3, ledgersim.Options{})
	timed := f.signWithExpiryTime(1, 0, 1000)
	f.expectAccepted(timed)
	f.ProduceBlock(1000)
	_, branch, err := f.Fork(1, ledgerapi.ForkReorder, 2000)
	require.NoError(t, err)
	f.expectContents(branch[0], timed)
}

func TestVersion1LedgerRefusesLaterTransactionsUntilItsUpgrade(t *testing.T) {
	f := newVersion1Fixture(t, ledgersim.Options{IntervalMs: 250})
	owner := f.keys[2].Address()
	transactions := []*ledger.SignedTransaction{
		f.signAsAccountZero(ledger.Transaction{Operations: []ledger.Operation{{Authority: &ledger.Authority{
			Threshold: 1, Keys: []ledger.WeightedKey{{Key: f.keys[0].PublicKey(), Weight: 1, Owner: owner}},
		}}}}, f.keys[0]),
		f.signWithExpiryTime(1, 0, 1000),
		signOperations(f.keys[2], 0, 0, []ledger.Operation{
			{Substitute: ledger.NewSetSubstituteKey(ledgertest.ChainID, f.keys[0].Address(), owner, ledgertest.NewKey(9))},
		}),
	}
	f.expectCode(ledger.SubmitMalformed, transactions...)
	require.Equal(t, uint64(0), f.expectNextBlock().IntervalMs)
	f.UpgradeHeaders()
	f.expectAccepted(transactions...)
	require.Equal(t, uint64(250), f.expectNextBlock(transactions...).IntervalMs)
}

func TestUpgradeSurvivesRestartAndFork(t *testing.T) {
	f := newVersion1Fixture(t, ledgersim.Options{})
	snapshot, last := f.EncodeSnapshot(), f.ProduceBlock(0)
	f.UpgradeHeaders()
	first := f.ProduceBlock(0)

	restarted := require.Value(ledgersim.DecodeSnapshot(snapshot, ledgertest.NewProducerKey(), ledgersim.Options{IntervalMs: 7}))
	require.NoError(t, restarted.ReplayBlock(last.Encoded))
	require.NoError(t, restarted.ReplayBlock(first.Encoded))
	_, branch, err := restarted.Fork(2, ledgerapi.ForkReorder, 0)
	require.NoError(t, err)
	require.Equal(t, []uint64{7, 7, 7}, listIntervals(branch...))

	restarted = require.Value(ledgersim.DecodeSnapshot(restarted.EncodeSnapshot(), ledgertest.NewProducerKey(), ledgersim.Options{IntervalMs: 9}))
	require.Equal(t, uint64(9), restarted.ProduceBlock(0).IntervalMs)
}

func TestUpgradeDuringASplitReachesBothBranches(t *testing.T) {
	f := newVersion1Fixture(t, ledgersim.Options{IntervalMs: 7})
	require.NoError(t, f.StartSplit(2))
	f.ExtendChain(0)
	f.UpgradeHeaders()
	require.Equal(t, []uint64{7}, listIntervals(f.ExtendChain(0).Branch...))
	require.Equal(t, []uint64{0, 7, 7}, listIntervals(f.ExtendChain(0).Branch...))
}

func TestReplayRefusesALowerHeaderVersion(t *testing.T) {
	f := newFixture(t, 1, ledgersim.Options{})
	child := ledger.Block{Header: ledger.Header{Height: 1, Parent: f.Head().Hash}}
	require.ErrorContains(t, f.ReplayBlock(child.Sign(ledgertest.ChainID, ledgertest.NewProducerKey())), "but its parent has version 2")
}

func TestLongestSignerBitmapsKeepTheBlockWithinItsCap(t *testing.T) {
	const blockBytesMax = 8 << 10
	f := newFixture(t, ledger.AuthorityKeysMax, ledgersim.Options{BlockBytesMax: blockBytesMax})
	authority := ledgertest.NewAuthority(1, f.keys...)
	f.expectAccepted(f.signAsAccountZero(ledger.Transaction{Operations: []ledger.Operation{{Authority: authority}}}, f.keys[0]))
	f.ProduceBlock(0)
	for _, key := range f.keys {
		for sequence := uint64(1); key.PublicKey() == authority.Keys[len(authority.Keys)-1].Key && sequence < 200; sequence++ {
			f.expectAccepted(f.signAsAccountZero(ledger.Transaction{Sequence: sequence, AuthorityVersion: 1, Operations: newData("some payload")}, key))
		}
	}
	block := f.ProduceBlock(0)
	if bodyBytes := len(block.Encoded) - len(f.decodeBlock(block).EncodeHeader()); bodyBytes > blockBytesMax || bodyBytes < blockBytesMax*9/10 {
		t.Errorf("the body has %d bytes, expected nearly %d", bodyBytes, blockBytesMax)
	}
}
