package protocol_test

import (
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const memoCoin protocol.AssetID = 1 // USD

var (
	memoAddress = ledger.Address{1, 2, 3}
	memoBid     = protocol.DepositMemo{Operation: protocol.PlaceOrder{Market: 1, Price: 250, Quantity: 100_000}}

	validMemos = map[string]protocol.DepositMemo{
		"":                                {},
		" \t\r\n":                         {},
		" DePosit\n":                      {},
		"deposit " + memoAddress.String(): {Beneficiary: memoAddress},
		"DEPOSIT " + strings.ToUpper(memoAddress.String()): {Beneficiary: memoAddress},
		"buy 100 KAL @ 0.25":             memoBid,
		"  BUY\u00a0100.000   kal@.250 ": memoBid,
		"buy 100KAL @0.25":               memoBid,
		"sell 1.005 ore @ 2": {
			Operation: protocol.PlaceOrder{Market: 3, Side: protocol.Sell, Price: 2_000, Quantity: 1_005},
		},
		"cancel 17":       {Operation: protocol.CancelOrder{ID: 17}},
		"Cancel ALL":      {Operation: protocol.CancelAll{Market: protocol.AllMarkets}},
		"withdraw 5 coin": {Operation: protocol.Withdraw{Amount: 5_000}},
		"withdraw 5 USD to " + memoAddress.String(): {
			Operation: protocol.Withdraw{Asset: 1, Amount: 5_000, To: memoAddress},
		},
	}
	invalidMemos = []string{
		"hello", "@", "deposit 1000", "deposit 1000 USD", "deposit " + memoAddress.String()[:41] + "b",
		"deposit " + ledger.Address{}.String(), "buy", "buy 100", "buy 100 KAL",
		"buy KAL @ 1", "buy 100 KAL @", "buy 100 KAL at 1",
		"buy 1,000 KAL @ 1", "buy 1 000 KAL @ 1", "buy 100 KAL @ 0,25",
		"buy 1e3 KAL @ 1", "buy -1 KAL @ 1", "buy 1.0001 KAL @ 1",
		"buy 1 KAL @ 0.2501", "buy 1 COIN @ 1", "buy 1 KAL @ 1 COIN",
		"buy 1 \u212aAL @ 1", "buy 99999999999999999999 KAL @ 1",
		"cancel", "cancel -1", "cancel 1 2", "cancel 0x10", "withdraw", "withdraw 5", "withdraw 5 KAL", "withdraw 5 USD to",
		"withdraw 5 USD to kal1", "kaldera:withdrawal:00112233445566778899aabbccddeeff", "deposit\x00",
		"deposit" + strings.Repeat(" ", ledger.MemoBytesMax),
	}
)

func TestParseDepositMemo(t *testing.T) {
	catalog := protocol.NewDefaultCatalog()
	for memo, expected := range validMemos {
		if actual, err := protocol.ParseDepositMemo(&catalog, memoCoin, memo); err != nil || actual != expected {
			t.Errorf("ParseDepositMemo(%q) = %+v, %v; expected %+v", memo, actual, err, expected)
		}
	}
	for _, memo := range invalidMemos {
		if actual, err := protocol.ParseDepositMemo(&catalog, memoCoin, memo); err == nil {
			t.Errorf("ParseDepositMemo(%.80q) = %+v, expected an error", memo, actual)
		}
	}
}

func TestFormatDepositMemoRefusesWhatTheGrammarCannotExpress(t *testing.T) {
	catalog := protocol.NewDefaultCatalog()
	for _, operation := range []protocol.Operation{
		protocol.PlaceOrder{Price: 1, Quantity: 1, TimeInForce: protocol.FillOrKill},
		protocol.PlaceOrder{Market: 99},
		protocol.CancelAll{Market: 1},
		protocol.Withdraw{Amount: 1, Memo: "text"},
		protocol.Withdraw{Asset: 99},
		protocol.PriceFeed{},
	} {
		if text, err := protocol.FormatDepositMemo(&catalog, protocol.DepositMemo{Operation: operation}); err == nil {
			t.Errorf("FormatDepositMemo(%+v) = %q, expected an error", operation, text)
		}
	}
}

func TestMemoOrderIDsAreDistinctAndBelowTwoToThe53(t *testing.T) {
	seen := map[uint64]bool{}
	for index := range 1_000 {
		id := protocol.ComputeMemoOrderID("test", ledger.Hash{byte(index % 10)}, index/10)
		if id >= 1<<53 || seen[id] {
			t.Fatalf("id %d of operation %d is duplicated or too large", id, index)
		}
		seen[id] = true
	}
}

func FuzzParseDepositMemo(f *testing.F) {
	for memo := range validMemos {
		f.Add(memo)
	}
	for _, memo := range invalidMemos {
		f.Add(memo)
	}
	catalog := protocol.NewDefaultCatalog()
	f.Fuzz(func(t *testing.T, memo string) {
		if parsed, err := protocol.ParseDepositMemo(&catalog, memoCoin, memo); err == nil {
			// FormatDepositMemo fails unless its result parses to the same value.
			if _, err := protocol.FormatDepositMemo(&catalog, parsed); err != nil {
				t.Fatalf("memo %q does not survive a round trip: %v", memo, err)
			}
		}
	})
}
