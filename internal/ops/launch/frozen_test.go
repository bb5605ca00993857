package launch

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestTheftAfterAVoteForUnknownRulesIsExported(t *testing.T) {
	f := newTheftFixture(t)
	vote := protocol.Vote{Parameter: protocol.RulesVersion, Value: protocol.SupportedRulesVersion + 1, ActivationHeight: 4}
	var votes []ledger.IncludedTransaction
	for _, operator := range f.genesis.Operators {
		votes = append(votes, f.NewOperations(operator.Owner, vote),
			f.NewOperations(operator.SigningKey.Address(), protocol.AnnounceSupport{RulesVersion: vote.Value}))
	}
	f.applyBlock(votes...)
	f.applyBlock(f.NewDeposit(alice, replaytest.Coin, 10_000, ""))
	f.applyBlock(f.NewOperations(alice, protocol.Withdraw{Asset: replaytest.Coin, Amount: 3_000, To: alice}))
	batch := f.frozen.chain.State().Payouts().Outstanding()[0]
	f.applyBlock(replaytest.IncludeBatch(batch), f.NewDeposit(bob, replaytest.Coin, 2_000, ""))
	if f.frozen.getTheft() != nil {
		t.Fatal("an outstanding batch counts as a theft")
	}
	f.applyBlock(f.newTheft(thiefRecipient, 9_000))

	report := f.export(0).buildReport()
	require.Equal(t, 5, report.TheftHeight)
	require.Equal(t, "15000.000", report.ForfeitedBonds)
	require.Equal(t, CoinReport{Coin: "COIN", Owed: "7.000", OwedLate: "2.000", Restored: "0.000", Lost: "9.000"}, report.Coins[0])
}
