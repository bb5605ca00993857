package ledgersim_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/ledger"
)

// BenchmarkBatchOfOneHundredSeats times the admission and the block of a transfer with 71 signatures.
func BenchmarkBatchOfOneHundredSeats(b *testing.B) {
	const seatCount, threshold = 100, 71
	for _, name := range []string{"without_owners", "seat_keys", "substitutes"} {
		b.Run(name, func(b *testing.B) {
			f := newFixture(b, 1+3*seatCount, ledgersim.Options{})
			signers, owners, substitutes := f.keys[1:][:seatCount], f.keys[1+seatCount:], f.keys[1+2*seatCount:]
			authority := ledgertest.NewAuthority(threshold, signers...)
			for index := range authority.Keys {
				if name != "without_owners" {
					authority.Keys[index].Owner = owners[index].Address()
				}
				if name == "substitutes" {
					operation := ledger.NewSetSubstituteKey(ledgertest.ChainID, f.keys[0].Address(), owners[index].Address(), substitutes[index])
					f.expectAccepted(signOperations(owners[index], 0, 0, []ledger.Operation{{Substitute: operation}}))
					signers = substitutes
				}
			}
			f.expectAccepted(f.signAsAccountZero(ledger.Transaction{Operations: []ledger.Operation{{Authority: authority}}}, f.keys[0]))
			f.ProduceBlock(0)
			for sequence := uint64(1); b.Loop(); sequence++ {
				b.StopTimer()
				batch := f.signAsAccountZero(ledger.Transaction{Sequence: sequence, AuthorityVersion: 1}, signers[:threshold]...)
				b.StartTimer()
				f.expectAccepted(batch)
				f.ProduceBlock(0)
			}
		})
	}
}
