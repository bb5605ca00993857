package relay_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/params"

	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestBatchesBehindRotationsExecuteInTheSameBlock(t *testing.T) {
	f := newFixture(t)
	oldKeys := f.Signers.Keys
	first, middle := f.SealRotation(evmtest.NewSignerSet(10, seatCount)), f.sealPayouts(1)
	second, last := f.SealRotation(evmtest.NewSignerSet(20, seatCount+1)), f.sealPayouts(2)
	f.expectCode(0, middle.Sign(), ledger.SubmitWrongAuthority)
	f.expectCode(0, first.Sign(), ledger.SubmitAccepted)
	f.expectCode(0, middle.Sign(oldKeys...), ledger.SubmitUnauthorized)
	f.expectCode(0, middle.Sign(), ledger.SubmitAccepted)
	f.expectCode(0, last.Sign(), ledger.SubmitWrongAuthority)
	f.runTurns(0)
	f.runTurns(0)
	// Relay 1 has only observed the first rotation. It must not duplicate the batch that relay 0 has sent behind it.
	for _, batch := range []*evmtest.Batch{middle, second, last} {
		f.expectCode(1, batch.Sign(), ledger.SubmitAccepted)
	}
	f.runTurns(0, 1)
	f.runTurns(0, 1)
	require.Equal(t, 4, f.findPendingSequence(2, f.getCustodyLane()))
	require.Equal(t, 4, f.minePending())
	f.expectPaid(0, 2)
	f.expectPaid(1, 1)
}

func TestBatchIsNotSentWithoutTheRotationBeforeIt(t *testing.T) {
	f := newFixture(t)
	certifier := f.Signers.Keys[3]
	rotation, behind := f.SealRotation(evmtest.NewSignerSet(10, seatCount)), f.sealPayouts(1)
	stranger := f.NewWallet(1)
	stranger.Fees.Tip *= 2
	broadcastCall := func(input []byte) {
		f.broadcastTransaction(require.Value(stranger.SignCall(t.Context(), &f.Custody.Custody, params.MaxTxGas, f.certifyInput(input, certifier, stranger))))
	}
	broadcastCall(rotation.EncodeCall())
	f.expectCode(0, behind.Sign(), ledger.SubmitAccepted)
	f.pending = nil
	f.runTurns(0)
	require.Equal(t, 0, f.minePending())

	// Neither of these calls has a threshold's signatures.
	broadcastCall(contracts.EncodeResumeCall(&rotation.Transaction))
	broadcastCall(rotation.EncodeCall(rotation.Signers.Keys[0]))
	f.expectCode(0, behind.Sign(), ledger.SubmitWrongAuthority)
}
