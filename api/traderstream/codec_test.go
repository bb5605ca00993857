package traderstream_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/api/traderstream"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const vectorsPath = "testdata/vectors.json"

var updateVectors = flag.Bool("update-vectors", false, "rewrite "+vectorsPath)

var exampleRequests = []traderstream.Request{
	{Kind: traderstream.RequestSubmit, Tag: 1, Transaction: []byte{1, 2, 3}},
	{Kind: traderstream.RequestSubmit, Tag: 300, Flags: traderstream.FlagJSON | traderstream.FlagMempool, Transaction: []byte{4}},
	{Kind: traderstream.RequestRelease, Tag: traderstream.TagMax},
}

var exampleGreeting = traderstream.Greeting{
	Version: traderstream.Version, GenesisHash: ledger.Hash{1}, NetworkID: ledger.Hash{2}, ChainID: "kaldera-vectors",
	CustodyAddress: ledger.Address{3}, RulesVersion: 5, BlockIntervalMs: 250, HeartbeatMs: 400,
}

var exampleUpdates = []traderstream.Update{
	{IsStale: true, Height: 1, BlockHash: ledger.Hash{4}, NextUpdateMs: 15_000, CreditLimitBytes: 16_384, Status: []byte(`{"state":"live"}`), SignedHead: []byte{}},
	{
		Height: 1000, FinalHeight: 998, BlockHash: ledger.Hash{5}, NextUpdateMs: 400, CreditLimitBytes: 1 << 40, RulesDigest: 1<<32 - 1,
		SignedHead: []byte{6, 7}, Status: []byte{},
		Reasons: []traderstream.ReasonDefinition{
			{Number: protocol.ReasonWouldTrade, Reason: api.Reason{Code: "would_trade", Explanation: "The post-only order would have traded immediately."}},
		},
		Statements: []traderstream.Statement{
			{Tag: 1, Kind: traderstream.StatementQueued},
			{Tag: 2, Kind: traderstream.StatementMempool},
			{Tag: 3, Kind: traderstream.StatementIncluded, Outcome: traderstream.Outcome{
				Height: 999, TimestampMs: 1_800_000_000_000, Operations: []traderstream.OperationOutcome{
					{},
					{Form: traderstream.FormOrder, Order: traderstream.Order{
						ID: 7, Market: 1, Side: protocol.Sell, HasLastFill: true, Price: 1_500_000, Quantity: 900, Remaining: 400, ExpiryTimeMs: 1_800_000_060_000,
						OtherCause: &ledger.Hash{8},
					}},
					{Reason: protocol.ReasonWouldTrade, Form: traderstream.FormOrder, Order: traderstream.Order{
						ID: 8, TimeInForce: protocol.PostOnly, Status: traderstream.OrderRejected, Reason: protocol.ReasonWouldTrade,
						Price: 5, Quantity: 6, Remaining: 6, ExpiryHeight: 2000,
					}},
					{Form: traderstream.FormQuotes, FirstID: 100, ClosedCount: 3, Quotes: []protocol.QuoteOutcome{
						{OrderID: 100}, {OrderID: 90, Status: protocol.QuoteKept}, {OrderID: 102, Status: protocol.QuoteMatched, FilledQuantity: 200},
						{OrderID: 103, Status: protocol.QuoteRejected, Reason: protocol.ReasonWouldTrade},
					}},
				},
			}},
			{Tag: 4, Kind: traderstream.StatementJSON, JSON: []byte(`{"height":1000}`)},
			{Tag: 5, Kind: traderstream.StatementDeclined, Decline: traderstream.Decline{RetryAfterMs: 750, Code: api.CodeOverloaded, Detail: "no credit"}},
		},
	},
}

// TestSharedVectors pins the encodings. The tests of the TypeScript client read the same file.
func TestSharedVectors(t *testing.T) {
	type vector struct {
		Hex     string `json:"hex"`
		Decoded any    `json:"decoded"`
	}
	greeting, err := exampleGreeting.Encode()
	require.NoError(t, err)
	vectors := map[string][]vector{
		"requests":  {{hex.EncodeToString(traderstream.AppendRequests(nil, exampleRequests)), exampleRequests}},
		"greetings": {{hex.EncodeToString(greeting), exampleGreeting}},
	}
	for _, update := range exampleUpdates {
		vectors["updates"] = append(vectors["updates"], vector{hex.EncodeToString(update.AppendTo(nil)), update})
	}
	actual, err := json.MarshalIndent(vectors, "", "  ")
	require.NoError(t, err)
	actual = append(actual, '\n')
	if *updateVectors {
		require.NoError(t, os.WriteFile(vectorsPath, actual, 0o644))
	}
	expected, err := os.ReadFile(vectorsPath)
	require.NoError(t, err)
	require.Equal(t, string(expected), string(actual))
}

func TestDecodersRestoreTheExamples(t *testing.T) {
	requests, err := traderstream.DecodeRequests(traderstream.AppendRequests(nil, exampleRequests))
	require.NoError(t, err)
	require.Equal(t, exampleRequests, requests)
	for _, expected := range exampleUpdates {
		update, err := traderstream.DecodeUpdate(expected.AppendTo(nil))
		require.NoError(t, err)
		require.Equal(t, expected, *update)
	}
	encoded, err := exampleGreeting.Encode()
	require.NoError(t, err)
	greeting, err := traderstream.DecodeGreeting(encoded)
	require.NoError(t, err)
	require.Equal(t, exampleGreeting, *greeting)
}

// FuzzDecodeMessages checks that each message has one encoding, and that no decoder panics.
func FuzzDecodeMessages(f *testing.F) {
	greeting, _ := exampleGreeting.Encode()
	f.Add(greeting)
	f.Add(traderstream.AppendRequests(nil, exampleRequests))
	for _, update := range exampleUpdates {
		f.Add(update.AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		_, _ = traderstream.DecodeGreeting(message)
		if requests, err := traderstream.DecodeRequests(message); err == nil && !bytes.Equal(message, traderstream.AppendRequests(nil, requests)) {
			t.Fatalf("requests %x have another encoding", message)
		}
		if update, err := traderstream.DecodeUpdate(message); err == nil && !bytes.Equal(message, update.AppendTo(nil)) {
			t.Fatalf("update %x has another encoding", message)
		}
	})
}
