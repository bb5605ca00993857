package protocol_test

import (
	"bytes"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func listSampleOperations() []protocol.Operation {
	order := protocol.PlaceOrder{
		ID: 1 << 40, Market: 2, Side: protocol.Sell, TimeInForce: protocol.PostOnly,
		Price: 250, Quantity: 7, ExpiryHeight: 9,
	}
	timed := order
	timed.Deadline = protocol.NewDeadline(1_800_000_000_000, 30_000)
	return []protocol.Operation{
		timed, protocol.Delegated{Account: ledger.Address{1}, Operation: protocol.ReplaceOrder{ID: 4, Order: timed}},
		protocol.GrantTradeKey{Key: ledger.Address{2}, Deadline: timed.Deadline}, protocol.ScheduleCancelAll{Deadline: timed.Deadline},
		protocol.GrantTradeKey{Key: ledger.Address{2}, Deadline: timed.Deadline, FeeAllowance: 1}, protocol.GrantTradeKey{FeeAllowance: 1<<32 - 1},
		protocol.PlaceOrder{Type: protocol.StopOrder, Stop: protocol.Stop{TriggerPrice: 300}, Deadline: timed.Deadline},
		protocol.ReplaceOrder{Order: protocol.PlaceOrder{Type: protocol.OCOOrder, Stop: protocol.Stop{TriggerPrice: 300, StopLimitPrice: 290}}},
		protocol.ListingVote{
			Symbol: "GEM", Token: protocol.TokenTerms{Decimals: 3, Issuer: ledger.Address{1}, SupplyMax: 9, InitialSupply: 5},
			Markets: [protocol.PrimaryAssetsMax]protocol.MarketTerms{1: {TickSize: 1, LotSize: 2, OrderValueMin: 3, InitialPrice: 4, LimitBasisPoints: 25}}, ActivationHeight: 300,
		},
		protocol.DelistingVote{Market: 200, ActivationHeight: 300},
		protocol.IssueToken{Asset: 100, Amount: 300},
		protocol.ListedPriceFeed{Prices: []protocol.MarketPrice{{Market: 6, Price: 1}, {Market: 200, Price: 300}}},
		protocol.Delegated{Operation: protocol.Swap{ID: 5, Asset: 1, Amount: 200, Minimum: 100, Markets: []protocol.MarketID{1, 0}}},
		sampleLadder, protocol.Delegated{Operation: protocol.ReplaceLadder{}},
		order, protocol.CancelOrder{ID: 3}, protocol.CancelAll{Market: protocol.AllMarkets},
		protocol.ReplaceOrder{ID: 4, Order: order},
		protocol.Withdraw{Asset: 1, Amount: 5, To: ledger.Address{6}, Memo: "invoice 7"},
		protocol.TransferToken{Asset: 2, Amount: 8, To: ledger.Address{9}},
		protocol.Bond{Amount: 10}, protocol.Unbond{}, protocol.ClaimFees{}, protocol.NoOp{}, protocol.NoOp{Nonce: 1 << 55},
		protocol.SetSigningKey{Key: ledger.PublicKey{11}, Proof: ledger.Signature{12}},
		protocol.Approve{Candidate: ledger.Address{13}, Revoke: true},
		protocol.Vote{Parameter: protocol.BondMin, Value: 14, ActivationHeight: 15},
		protocol.Heartbeat{FinalHeight: 16, StateHash: ledger.Hash{17}},
		protocol.SetLocation{Location: protocol.Location{Region: "eu-west", Provider: "acme"}},
		protocol.SetEndpoint{Endpoint: "localhost:18"}, protocol.PriceFeed{Prices: []uint64{19, 0}},
		protocol.SetCrossRates{Rates: []protocol.CrossRate{{}, {
			PricePair: protocol.PricePair{Price: 1, SourcePrice: 2}, Quoted: protocol.PricePair{Price: 3, SourcePrice: 4},
			BidPrice: 5, AskPrice: 6, IsConfigured: true,
		}, {IsClearing: true}}},
	}
}

func TestOperationRoundTripAndTruncation(t *testing.T) {
	for _, operation := range listSampleOperations() {
		payload := protocol.EncodeOperation(operation)
		if decoded, err := protocol.DecodeOperation(payload); err != nil || !cmp.Equal(operation, decoded) {
			t.Errorf("%#v decodes as %#v, %v", operation, decoded, err)
		}
		for length := range payload {
			if _, err := protocol.DecodeOperation(payload[:length]); err == nil {
				t.Errorf("the first %d bytes of %#v are accepted", length, operation)
			}
		}
	}
}

func FuzzDecodeOperation(f *testing.F) {
	for _, operation := range listSampleOperations() {
		f.Add(protocol.EncodeOperation(operation))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		if weight := protocol.ComputeWeight(payload); weight < 1 {
			t.Fatalf("%x has weight %d", payload, weight)
		}
		if operation, err := protocol.DecodeOperation(payload); err == nil &&
			!bytes.Equal(protocol.EncodeOperation(operation), payload) {
			t.Fatalf("%x encodes again as %x", payload, protocol.EncodeOperation(operation))
		}
	})
}

func FuzzParsePayoutMemo(f *testing.F) {
	f.Add(protocol.PayoutMemo{Kind: protocol.LimitRefund, ID: protocol.PayoutID{1}}.String())
	f.Fuzz(func(t *testing.T, text string) {
		memos := []protocol.PayoutMemo{{ID: protocol.PayoutID{2}, Text: text}}
		if memo, err := protocol.ParsePayoutMemo(text); err == nil {
			memos = append(memos, memo)
		}
		for _, memo := range memos {
			if parsed, err := protocol.ParsePayoutMemo(memo.String()); err != nil || parsed != memo {
				t.Fatalf("%q parses as %q, %v", memo, parsed, err)
			}
		}
	})
}
