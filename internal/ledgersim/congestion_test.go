package ledgersim_test

import (
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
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
	f := newFixture(t, 400, ledgersim.Options{BlockBytesMax: 200 << 10, MempoolBytesMax: 400 << 10})
	// Their accounts are the newest and nearly empty.
	former, current := ledgertest.NewKey(400), ledgertest.NewKey(401)
	f.expectAccepted(signOperations(f.keys[1], 0, 0,
		append(newTransfers(1, former.Address(), 1), newTransfers(1, current.Address(), 1)...)))
	f.expectAccepted(
		f.signAsAccountZero(ledger.Transaction{Operations: newAuthorityChange(1, former)}, f.keys[0]),
		f.signAsAccountZero(
			ledger.Transaction{Sequence: 1, AuthorityVersion: 1, Operations: newAuthorityChange(1, current)}, former))
	f.ProduceBlock(0)
	submitFiller := func(lane uint8) {
		for _, key := range f.keys[2:] {
			f.Submit(signOperations(key, lane, 0, newFiller(2000)))
		}
	}
	submitFiller(0)
	f.expectCode(ledger.SubmitMempoolFull, signOperations(f.keys[399], 2, 0, newFiller(4000)))
	for sequence := range uint64(4) {
		f.expectAccepted(signOperations(former, 2, sequence, newFiller(4000)),
			signOperations(current, 2, sequence, newFiller(4000)))
	}
	f.expectCode(ledger.SubmitMempoolFull, signOperations(current, 2, 4, newFiller(4000)))
	submitFiller(1)
	// The reserve of 25 KiB holds six of these transactions.
	f.ProduceBlock(0)
	require.Equal(t, 4, f.GetAccount(current.Address()).Sequences[2])
	require.Equal(t, 2, f.GetAccount(former.Address()).Sequences[2])
	f.ProduceBlock(0)
	require.Equal(t, 4, f.GetAccount(former.Address()).Sequences[2])
}

func TestEachOfAHundredKeysGetsAFullPostAndAHeartbeatIntoACongestedBlock(t *testing.T) {
	f := newFixture(t, 3, ledgersim.Options{})
	var keys []*ledger.PrivateKey
	var funding []ledger.Operation
	for index := range 100 {
		keys = append(keys, ledgertest.NewKey(len(f.keys)+index))
		funding = append(funding, newTransfers(1, keys[index].Address(), 1)...)
	}
	f.expectAccepted(signOperations(f.keys[0], 0, 0, append(funding, newAuthorityChange(1, keys...)...)))
	f.ProduceBlock(0)
	for sequence := range uint64(100) {
		for _, key := range f.keys[1:] {
			f.expectAccepted(signOperations(key, 0, sequence, newPayloads(8, 4000)))
		}
	}
	// The other keys try to take the whole reserve.
	for sequence := range uint64(20) {
		for _, key := range keys[:99] {
			f.SubmitTrusted(signOperations(key, 0, sequence, newFiller(1000)))
		}
	}
	f.expectAccepted(signOperations(keys[99], 3, 0, newFiller(ledger.DataBytesMax)), signOperations(keys[99], 2, 0, newFiller(400)))
	f.ProduceBlock(0)
	require.Equal(t, [ledger.LaneCount]uint64{0, 0, 1, 1}, f.GetAccount(keys[99].Address()).Sequences)
}
