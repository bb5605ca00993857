package audit

import (
	"bytes"
	"math/big"
	"testing"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestDigestSurvivesSavingAndCoversEveryPartOfTheBooks(t *testing.T) {
	f := newFixture(t)
	f.fillLimit()
	f.requestWithdrawal()
	f.produceEmptyBlocks(12)
	f.Bids.ValueWhenStale = big.NewRat(1, 3)
	copyAuditor := func() *Auditor {
		return require.Value(decodeState(f.genesis, bytes.NewReader(encodeAuditor(f.Auditor))))
	}
	require.Equal(t, f.computeDigest(), copyAuditor().computeDigest())
	for name, change := range map[string]func(*Auditor){
		"balance":    func(a *Auditor) { a.Balances.Accounts[alice].Totals[0]++ },
		"account":    func(a *Auditor) { delete(a.Balances.Accounts, bob) },
		"violation":  func(a *Auditor) { a.addViolation(PromiseLimit, "forged") },
		"payout":     func(a *Auditor) { a.Payouts.Records[0].PaidHeight++ },
		"fraction":   func(a *Auditor) { a.Bids.ValueWhenStale.SetFrac64(1, 4) },
		"evidence":   func(a *Auditor) { a.Evidence.P1.HeldToLimitRatioMax /= 2 },
		"rejections": func(a *Auditor) { a.Rejections[""] = 0 },
		"state":      func(a *Auditor) { a.chain = newFixture(t).chain },
	} {
		changed := copyAuditor()
		if change(changed); changed.computeDigest() == f.computeDigest() {
			t.Errorf("the digest does not cover a change of the %s", name)
		}
	}
}

// The archive's state has the right exchange state and a valid checksum, but lacks the violation of an earlier block.
func TestArchivedStateCannotHideAViolation(t *testing.T) {
	network := startTestNetwork(t, true)
	for range 6 {
		require.Value(network.server.Step())
	}
	// Block 0's custody account differs from this genesis, which the first range reports.
	network.genesis.Custody.AuthorityVersion++
	expected := require.Value(AuditNetwork(t.Context(), Network{LedgerURL: network.server.URL, Genesis: network.genesis}))
	require.Equal(t, true, expected.ViolationCount > 0)

	forged, store := require.Value(New(network.genesis)), archive.Directory(t.TempDir())
	for height := range uint64(4) {
		require.NoError(t, forged.ApplyBlock(require.Value(network.server.Client.GetBlock(t.Context(), height+1))))
	}
	forged.Log = newViolationLog()
	series := OpenStates(store, network.genesis)
	require.NoError(t, require.Value(series.OpenWriter(t.Context())).Append(t.Context(), archive.Entry{Height: 4, LastHeight: 4}, encodeAuditor(forged)))
	var refusal error
	actual := require.Value(AuditNetwork(t.Context(), Network{
		LedgerURL: network.server.URL, Genesis: network.genesis, Archive: store, WorkerCount: 2, OnRefusal: func(err error) { refusal = err },
	}))
	require.Equal(t, expected, actual)
	require.ErrorContains(t, refusal, series.GetFileName(4)+" of archive "+string(store)+": the replay of the earlier blocks gives another state")
}
