package ledgersim_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestOldAnchorsAreReadOnceAndOnlyOutsideTheLedger(t *testing.T) {
	var readHeights []uint64
	hashes := map[uint64]ledger.Hash{}
	findFinalHash := func(height uint64) (ledger.Hash, bool) {
		readHeights = append(readHeights, height)
		return hashes[height], true
	}
	f := newFixture(t, 1, ledgersim.Options{FindFinalHash: findFinalHash})
	for height := range uint64(10) {
		hashes[height+1] = f.ProduceBlock(0).Hash
	}
	var candidates []ledgersim.Candidate
	for index, height := range []uint64{2, 2, 3, 4} {
		signed := f.signAsAccountZero(ledger.Transaction{Sequence: uint64(index), Anchor: ledger.BlockRef{Height: height, Hash: hashes[2]}}, f.keys[0])
		if height == 4 {
			signed.Signatures[0].Signature[40] ^= 1
		}
		candidates = append(candidates, ledgersim.DecodeCandidate(ledgertest.ChainID, []ledger.Coin{{Symbol: ledgertest.Coin}}, ledger.ProfileStandard, signed.Encode()))
	}
	f.ScreenCandidates(candidates)
	require.Equal(t, 0, len(readHeights))
	ledgersim.VerifyCandidates(candidates)
	ledgersim.ResolveAnchors(candidates, 8, findFinalHash)
	var codes []ledger.SubmitCode
	for _, result := range f.AdmitCandidates(candidates) {
		codes = append(codes, result.Code)
	}
	require.Equal(t, []ledger.SubmitCode{ledger.SubmitAccepted, ledger.SubmitAccepted, ledger.SubmitUnknownAnchor, ledger.SubmitUnauthorized}, codes)
	require.Equal(t, []uint64{2, 3}, readHeights)
}
