package service

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestOnlyOneBatchIsVerifiedAtATimeWhileABlockIsLate(t *testing.T) {
	const slotCount = 4
	signed := ledger.SignedTransaction{
		ChainID: "test", Transaction: ledger.Transaction{Operations: []ledger.Operation{{Data: []byte{1}}}}, Signatures: make([]ledger.KeySignature, 1),
	}
	for _, isBlockLate := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			v := &verifier{slots: semaphore.NewWeighted(slotCount), slotCount: slotCount, isBlockLate: func() bool { return isBlockLate }}
			require.NoError(t, v.slots.Acquire(t.Context(), 1)) // Another batch is in progress.
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			err := v.verifyCandidates(ctx, []ledgersim.Candidate{ledgersim.DecodeCandidate(signed.ChainID, nil, ledger.ProfileStandard, signed.Encode())})
			require.Equal(t, isBlockLate, err != nil)
		})
	}
}
