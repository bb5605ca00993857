package protocol_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

var sampleReports = []protocol.PaymentReport{
	protocol.TransferReport{Sequence: 7, EndIndex: 500},
	protocol.TransferReport{Sequence: 7, FirstIndex: 200, EndIndex: 500, RefusedIndexes: []int{200, 499}},
	protocol.ClaimReport{Coin: "USD", Recipient: ledger.Address{1}},
	protocol.RelayReport{Relay: ledger.Address{1}, TransactionCount: 300},
}

func TestOnlyTheZeroAddressSendsAPaymentReport(t *testing.T) {
	for _, report := range sampleReports {
		transaction := protocol.NewReportTransaction(1, report)
		require.Equal(t, report, protocol.DecodePaymentReport(&transaction))
		transaction.Sender[0] = 1
		require.Equal(t, nil, protocol.DecodePaymentReport(&transaction))
	}
}

func TestTransferReportWithAnIndexOutOfRangeIsMalformed(t *testing.T) {
	for _, report := range []protocol.TransferReport{
		{EndIndex: 501}, {FirstIndex: 2, EndIndex: 1}, {EndIndex: 2, RefusedIndexes: []int{2}},
		{FirstIndex: 1, EndIndex: 2, RefusedIndexes: []int{0}}, {EndIndex: 2, RefusedIndexes: []int{1, 1}},
	} {
		require.Equal(t, nil, protocol.DecodePaymentReport(new(protocol.NewReportTransaction(1, report))))
	}
}

func FuzzDecodePaymentReport(f *testing.F) {
	for _, report := range sampleReports {
		f.Add(protocol.NewReportTransaction(0, report).Operations[0].Data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if report := protocol.DecodePaymentReport(&ledger.Transaction{Operations: []ledger.Operation{{Data: data}}}); report != nil {
			require.Equal(t, data, protocol.NewReportTransaction(0, report).Operations[0].Data)
		}
	})
}
