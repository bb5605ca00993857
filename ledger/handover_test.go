package ledger_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

const handoverChainID = "handover"

func newProducerKey(index int) *ledger.PrivateKey {
	return ledger.NewPrivateKey(ledger.Seed{byte(index), 0xAB})
}

// newHandedOverHeader returns the header of the first block of key count. Key i starts at height 10*i, in epoch 1 and at time 1000*i.
func newHandedOverHeader(count int) ledger.Header {
	header := ledger.Header{IntervalMs: 1, Branch: ledger.ComputeFirstBranch(1)}
	for index := 1; index <= count; index++ {
		header.Height, header.TimestampMs = 10*uint64(index), 1000*uint64(index)
		header.HandOver(handoverChainID, newProducerKey(index-1), newProducerKey(index).PublicKey())
	}
	return header
}

func signHeader(header ledger.Header, height uint64, keyIndex int) []byte {
	header.Height = height
	return (&ledger.Block{Header: header}).Sign(handoverChainID, newProducerKey(keyIndex))
}

func verifyHeader(encoded []byte, producer ledger.Producer) error {
	_, err := ledger.VerifyHeader(encoded, handoverChainID, producer)
	return err
}

func TestEveryEarlierKeyVerifiesAHeaderAfterItsHandoversAndNoLaterOneAnEarlierHeader(t *testing.T) {
	header := newHandedOverHeader(ledger.HandoversMax)
	header.TimestampMs, header.Branch, header.IntervalMs = 1<<64-1, 1<<64-1, 1<<64-1
	encoded := signHeader(header, 1<<64-1, ledger.HandoversMax)
	for index := range ledger.HandoversMax + 1 {
		require.NoError(t, verifyHeader(ledger.CutSignedHeader(encoded), newProducerKey(index).PublicKey()))
	}
	require.ErrorContains(t, verifyHeader(signHeader(newHandedOverHeader(1), 10, 1), newProducerKey(2).PublicKey()), "not signed")
	require.ErrorContains(t, verifyHeader(signHeader(newHandedOverHeader(ledger.HandoversMax+1), 1000, ledger.HandoversMax+1), newProducerKey(0).PublicKey()), "handovers")
}

func TestForgedHandoversAreRefused(t *testing.T) {
	first := newProducerKey(0).PublicKey()
	byStranger, onOtherChain := ledger.Header{IntervalMs: 1}, ledger.Header{IntervalMs: 1}
	byStranger.HandOver(handoverChainID, newProducerKey(9), newProducerKey(1).PublicKey())
	onOtherChain.HandOver("other", newProducerKey(0), newProducerKey(1).PublicKey())
	for _, producer := range []ledger.Producer{first, ledger.NewProducerKeys(first)} {
		require.ErrorContains(t, verifyHeader(signHeader(byStranger, 10, 1), producer), "handover to key")
		require.ErrorContains(t, verifyHeader(signHeader(onOtherChain, 10, 1), producer), "handover to key")
		require.ErrorContains(t, verifyHeader(signHeader(newHandedOverHeader(1), 10, 0), producer), "is not signed")
		require.ErrorContains(t, verifyHeader(signHeader(newHandedOverHeader(1), 9, 1), producer), "precedes the handover")
	}
}

func TestKeyRetiresOnlyOnceItsHandoverIsFinal(t *testing.T) {
	keys, old := ledger.NewProducerKeys(newProducerKey(0).PublicKey()), newHandedOverHeader(0)
	require.NoError(t, verifyHeader(signHeader(newHandedOverHeader(1), 11, 1), keys))
	require.NoError(t, verifyHeader(signHeader(old, 10, 0), keys)) // A resume may have lost the handover.
	require.NoError(t, verifyHeader(signHeader(newHandedOverHeader(1), 12, 1), keys))

	_, proof := keys.GetFinal()
	restarted := ledger.NewProducerKeys(newProducerKey(0).PublicKey())
	require.NoError(t, verifyHeader(proof, restarted))
	laterTime, laterEpoch, rival := old, old, old
	laterTime.TimestampMs, laterEpoch.Branch = 1001, ledger.ComputeFirstBranch(2)
	rival.HandOver(handoverChainID, newProducerKey(0), newProducerKey(9).PublicKey())
	for _, producer := range []*ledger.ProducerKeys{keys, restarted} {
		require.NoError(t, verifyHeader(signHeader(old, 9, 0), producer))
		for _, forged := range [][]byte{signHeader(old, 10, 0), signHeader(laterTime, 9, 0), signHeader(laterEpoch, 9, 0), signHeader(rival, 20, 9)} {
			require.ErrorContains(t, verifyHeader(forged, producer), "retired or unknown")
		}
		_, err := producer.SelectKey(handoverChainID, "")
		require.ErrorContains(t, err, "retired or unknown")
		require.NoError(t, verifyHeader(signHeader(newHandedOverHeader(3), 30, 3), producer))
		final, _ := producer.GetFinal()
		require.Equal(t, 2, final.Len())
	}
}

func TestOnlyThePresentKeyCanRepeatItsHandover(t *testing.T) {
	keys := ledger.NewProducerKeys(newProducerKey(0).PublicKey())
	require.NoError(t, verifyHeader(signHeader(newHandedOverHeader(1), 12, 1), keys))
	before := ledger.Header{IntervalMs: 1, Branch: ledger.ComputeFirstBranch(2), Height: 6, TimestampMs: 5000}
	repeated := before
	repeated.HandOver(handoverChainID, newProducerKey(0), newProducerKey(1).PublicKey())
	handedBack := repeated
	handedBack.HandOver(handoverChainID, newProducerKey(0), newProducerKey(0).PublicKey())
	require.ErrorContains(t, verifyHeader(signHeader(repeated, 20, 0), keys), "is not signed")
	require.ErrorContains(t, verifyHeader(signHeader(handedBack, 20, 0), keys), "handover to key")
	require.ErrorContains(t, verifyHeader(signHeader(before, 5, 0), keys), "retired or unknown")

	require.NoError(t, verifyHeader(signHeader(repeated, 8, 1), keys))
	require.NoError(t, verifyHeader(signHeader(newHandedOverHeader(1), 12, 1), keys)) // The abandoned headers are public.
	require.NoError(t, verifyHeader(signHeader(before, 5, 0), keys))
	require.ErrorContains(t, verifyHeader(signHeader(before, 6, 0), keys), "retired or unknown")
}

func TestRetiredKeyCannotAppendAHandoverToItself(t *testing.T) {
	for retiredIndex := range 2 {
		keys := ledger.NewProducerKeys(newProducerKey(retiredIndex).PublicKey())
		forged := newHandedOverHeader(2)
		forged.Height = 30
		forged.HandOver(handoverChainID, newProducerKey(retiredIndex), newProducerKey(retiredIndex).PublicKey())
		require.NoError(t, verifyHeader(signHeader(newHandedOverHeader(2), 22, 2), keys))
		require.ErrorContains(t, verifyHeader(signHeader(forged, 40, retiredIndex), keys), "handover to key")
		require.NoError(t, verifyHeader(signHeader(newHandedOverHeader(3), 40, 3), keys))
	}
}

func FuzzHeaderWithHandovers(f *testing.F) {
	f.Add(signHeader(newHandedOverHeader(2), 22, 2))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		_ = verifyHeader(encoded, ledger.NewProducerKeys(newProducerKey(0).PublicKey()))
		if block, err := ledger.DecodeBlock(encoded); err == nil && !bytes.Equal(block.Encode(), encoded) {
			t.Errorf("block %d has a second encoding", block.Height)
		}
	})
}

func BenchmarkVerifyHeader(b *testing.B) {
	for _, count := range []int{0, 1, ledger.HandoversMax} {
		b.Run(fmt.Sprint(count, " handovers"), func(b *testing.B) {
			encoded, keys := signHeader(newHandedOverHeader(count), 1000, count), ledger.NewProducerKeys(newProducerKey(0).PublicKey())
			for b.Loop() {
				require.NoError(b, verifyHeader(encoded, keys))
			}
		})
	}
}
