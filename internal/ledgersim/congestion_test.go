package ledgersim_test

import (
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func newFiller(sizeBytes int) []ledger.Operation { return newData(strings.Repeat("x", sizeBytes)) }

func TestTransactionsThatCannotExecuteDoNotLowerTheFairShare(t *testing.T) {
	for name, submitFiller := range map[string]func(f *fixture, key *ledger.PrivateKey){
		"behind a sequence gap": func(f *fixture, key *ledger.PrivateKey) {
			f.expectAccepted(signOperations(key, 0, 1, newFiller(400)))
		},
		"behind the transfer cap": func(f *fixture, key *ledger.PrivateKey) {
			f.expectAccepted(signOperations(key, 0, 0, append(newTransfers(1, recipient, 1), newFiller(400)...)))
		},
		"held": func(f *fixture, key *ledger.PrivateKey) {
			require.NoError(f.t, f.SetHold(key.Address(), true))
			f.expectAccepted(signOperations(key, 0, 0, newFiller(400)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 200, ledgersim.Options{BlockBytesMax: 64 << 10})
			f.expectAccepted(signOperations(f.keys[0], 0, 0, newTransfers(ledger.TransfersPerBlockMax-1, recipient, 1)))
			for _, key := range f.keys[3:] {
				submitFiller(f, key)
			}
			for sequence := range uint64(300) {
				f.expectAccepted(signOperations(f.keys[2], 0, sequence, newFiller(200)))
			}
			heartbeat := signOperations(f.keys[1], 2, 0, newFiller(400))
			f.expectAccepted(heartbeat)
			f.ProduceBlock(0)
			require.Equal(t, false, f.IsPending(heartbeat.ComputeID()))
		})
	}
}

func TestFillerBehindTransfersGetsOnlyItsFairShare(t *testing.T) {
	f := newFixture(t, 10, ledgersim.Options{BlockBytesMax: 32 << 10})
	for _, key := range f.keys[2:] {
		f.expectAccepted(signOperations(key, 0, 0, newTransfers(1, recipient, 1)))
		for sequence := range uint64(60) {
			f.expectAccepted(signOperations(key, 0, sequence+1, newFiller(200)))
		}
	}
	heartbeat := signOperations(f.keys[1], 2, 0, newFiller(400))
	f.expectAccepted(heartbeat)
	f.ProduceBlock(0)
	require.Equal(t, false, f.IsPending(heartbeat.ComputeID()))
}

func TestCurrentAndFormerKeysOfAPriorityAccountPassAnyFiller(t *testing.T) {
	f := newFixture(t, 400, ledgersim.Options{BlockBytesMax: 64 << 10, MempoolBytesMax: 128 << 10})
	former, current := f.keys[1], f.keys[2]
	f.expectAccepted(
		f.signAsAccountZero(ledger.Transaction{Operations: newAuthorityChange(1, former)}, f.keys[0]),
		f.signAsAccountZero(
			ledger.Transaction{Sequence: 1, AuthorityVersion: 1, Operations: newAuthorityChange(1, current)}, former))
	f.ProduceBlock(0)
	for _, key := range f.keys[3:] {
		f.expectAccepted(signOperations(key, 0, 0, newFiller(400)))
	}
	f.expectCode(ledger.SubmitMempoolFull, signOperations(f.keys[3], 2, 0, newFiller(4000)))
	for sequence := range uint64(6) {
		f.expectAccepted(signOperations(former, 2, sequence, newFiller(4000)),
			signOperations(current, 2, sequence, newFiller(4000)))
	}
	f.ProduceBlock(0)
	for _, key := range []*ledger.PrivateKey{former, current} {
		require.Equal(t, 4, f.GetAccount(key.Address()).Sequences[2])
	}
}
