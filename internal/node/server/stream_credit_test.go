package server

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestCreditCountsAQuoteLikeAReplacement(t *testing.T) {
	const quoteCount, replacementBytes = 100, 20
	var ladder protocol.ReplaceLadder
	for index := range uint64(quoteCount) {
		ladder.Asks = append(ladder.Asks, protocol.Quote{Price: 1_000 + index, Quantity: 200})
	}
	measureCredit := func(transaction *ledger.SignedTransaction) (roomBytes int) {
		runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
			s := n.openSession(t)
			s.submit(0, transaction)
			n.publishSigned(transaction)
			s.expectStatements("0:included")
			roomBytes = int(s.last.CreditLimitBytes) - len(transaction.Encode())
		})
		return roomBytes
	}
	signedLadder := signSellerOperations(0, ladder)
	creditedQuoteCount := measureCredit(signedLadder) * quoteCount / len(signedLadder.Encode())
	require.Equal(t, 9, 10*creditedQuoteCount/(measureCredit(signSellerAsk(0))/replacementBytes)) // The signature takes the last tenth.
}
