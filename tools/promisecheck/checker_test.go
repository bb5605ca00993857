package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// version1Fixture is a real record of rules version 1, with 4 nodes, 6 traders and one ledger. To keep it small,
// nodes 0 and 3 have only their statuses, and node 2 its statuses and deposits.
const version1Fixture = "testdata/record.jsonl.gz"

func loadFixture(t *testing.T, path string) *record {
	loaded, err := loadRecord(path)
	if err != nil {
		t.Fatal(err)
	}
	return loaded
}

// editPayment edits the first payment of that kind.
func editPayment(kind protocol.PayoutKind, edit func(*ledger.Transfer, *ledger.IncludedTransaction)) func(*record) {
	return func(f *record) {
		for _, block := range f.blocks {
			for index, batch := range block.Transactions {
				for _, operation := range batch.Operations {
					if operation.Transfer != nil && strings.HasPrefix(operation.Transfer.Memo, "kaldera:"+kind.String()) {
						edit(operation.Transfer, &block.Transactions[index])
						return
					}
				}
			}
		}
	}
}

func duplicatePayment(transfer *ledger.Transfer, batch *ledger.IncludedTransaction) {
	batch.Operations = append(slices.Clone(batch.Operations), ledger.Operation{Transfer: transfer})
}

func delayBatches(blockCount uint64) func(*record) {
	return func(f *record) {
		isBatch := func(batch ledger.IncludedTransaction) bool { return batch.Sender == f.Genesis.Custody.Address }
		for range blockCount {
			f.blocks = append(f.blocks, &ledger.Block{Header: ledger.Header{Height: uint64(len(f.blocks))}})
		}
		for _, block := range slices.Backward(f.blocks) {
			for _, batch := range block.Transactions {
				if isBatch(batch) {
					later := f.blocks[block.Height+blockCount]
					later.Transactions = append(later.Transactions, batch)
				}
			}
			block.Transactions = slices.DeleteFunc(block.Transactions, isBatch)
		}
	}
}

// editResponses edits every response of one node whose path contains pathPart.
func editResponses[T any](pathPart string, edit func(*response, *T)) func(*record) {
	return func(f *record) {
		for received, body := range decodeResponses[T](f, pathPart) {
			if received.NodeIndex == 1 {
				edit(received, body)
				received.Body, _ = json.Marshal(body)
			}
		}
	}
}

func dropMessages(messageType, topicPrefix string, heightModulus uint64) func(*record) {
	return func(f *record) {
		f.messages = slices.DeleteFunc(f.messages, func(message *api.StreamMessage) bool {
			return message.Type == messageType && strings.HasPrefix(message.Topic, topicPrefix) && message.Height%heightModulus == 0
		})
	}
}

func editFills(edit func(*api.Fill)) func(*record) {
	return func(f *record) {
		for _, message := range f.messages {
			if message.Account != nil && len(message.Account.Fills) > 0 {
				edit(&message.Account.Fills[0])
			}
		}
	}
}

func TestRecordOfCorrectNetworkPasses(t *testing.T) {
	for _, path := range []string{version1Fixture, version2Fixture, upgradeFixture, evmFixture, version6Fixture, lifecycleFixture} {
		results := runChecks(loadFixture(t, path), allChecks)
		if path == version6Fixture {
			removeViolation(t, results, version6Violation)
		}
		if err := writeResults(t.Output(), results); err != nil {
			t.Error(path, err)
		}
	}
}

func TestRequestMatchesItsTransactionWithTheClientsConditions(t *testing.T) {
	const startUnixMs = 1_000_000
	for conditions, expectedViolation := range map[protocol.Conditions]string{
		{PlacementDeadline: protocol.NewPlacementDeadline(startUnixMs+5, 0)}:    "",
		{PlacementDeadline: protocol.NewPlacementDeadline(startUnixMs-1001, 0)}: "has the placement deadline",
		{PlacementDeadline: protocol.NewPlacementDeadline(startUnixMs+1011, 0)}: "has the placement deadline",
		{PlacementDeadline: protocol.NewDeadline(startUnixMs, 9_000)}:           "has the placement deadline",
		{PlacementDeadline: protocol.NewDeadline(startUnixMs, 3_600_000)}:       "has the placement deadline",
		{NamesWallet: true}:                  "names a wallet",
		{NeedsSwitch: true}:                  "needs a switch",
		{ExchangeID: protocol.ExchangeID{1}}: "names the exchange",
	} {
		checked := loadFixture(t, version1Fixture)
		conditions.ExchangeID = cmp.Or(conditions.ExchangeID, protocol.ComputeExchangeID(checked.Genesis.Custody.Address))
		for _, sent := range checked.requests {
			sent.StartMs, sent.EndMs = 0, 10
		}
		checked.StartTimeMs = startUnixMs
		c, r := &checker{record: checked, finalChain: indexChain(checked)}, &result{evidence: map[string]int{}}
		for _, final := range c.transactions {
			final.Operations = conditions.Attach(final.Operations)
		}
		c.checkRequests(r)
		violations := strings.Join(r.violations, "\n")
		if r.evidence["operations_with_conditions"] == 0 || (violations == "") != (expectedViolation == "") || !strings.Contains(violations, expectedViolation) {
			t.Errorf("%+v gave the evidence %v and the violations %.300q, expected %q", conditions, r.evidence, violations, expectedViolation)
		}
	}
}

type corruption struct {
	check, expectedViolation string
	corruptRecord            func(*record)
}

func listVersion1Corruptions() []corruption {
	type batch = ledger.IncludedTransaction
	return []corruption{
		{"ledger-durability", "lost without a fork", func(f *record) { f.Forks = nil }},
		{"ledger-durability", "final block 9 was replaced", func(f *record) {
			f.publications = append(f.publications, &publication{BlockRef: ledger.BlockRef{Height: 9}})
		}},
		{"ledger-durability", "block 10 has a lower header version", func(f *record) { f.blocks[9].IntervalMs = 1 }},
		{"ledger-durability", "had expired", func(f *record) {
			block := f.blocks[slices.IndexFunc(f.blocks, func(block *ledger.Block) bool { return len(block.Transactions) > 0 })]
			block.Transactions[0].ExpiryTimeMs = block.TimestampMs - 1
		}},
		{"client-outcomes", "lacks the request", func(f *record) { f.requests[0].Outcome.Inclusion.Height++ }},
		{"client-outcomes", "did not confirm it", func(f *record) { f.requests[0].Outcome = nil }},
		{"client-outcomes", "never became final", func(f *record) { f.requests = append(f.requests, &request{IsUnconfirmed: true}) }},
		{"P1-limit", "above limit", editResponses(limitPath, func(_ *response, l *api.Limit) { l.Prices["KAL/USD"] = "0.001" })},
		{"P1-limit", "exceeds collateral", editResponses(limitPath, func(_ *response, l *api.Limit) { l.Limit = "1" + l.Limit })},
		{"P2-refund-deadline", "took 4", delayBatches(40)},
		{"P3-deposits", "has 2 refunds", editPayment(protocol.DepositRefund, duplicatePayment)},
		{"P3-deposits", "has 0 refunds", editPayment(protocol.DepositRefund, func(p *ledger.Transfer, _ *batch) { p.Memo = "" })},
		{"P4-authorization", "no cause", editPayment(protocol.Withdrawal, func(p *ledger.Transfer, _ *batch) { p.Memo = "theft" })},
		{"P4-authorization", "has weight", editPayment(protocol.Withdrawal, func(_ *ledger.Transfer, b *batch) { b.Signers[0] = 3 })},
		{"P4-authorization", "anchor", editPayment(protocol.Withdrawal, func(_ *ledger.Transfer, b *batch) { b.Anchor.Hash[0]++ })},
		{"P5-state-hashes", "elsewhere", editResponses(blockPathPrefix, func(_ *response, b *api.Block) { b.StateHash[0]++ })},
		{"P5-state-hashes", "marked final", editResponses(blockPathPrefix, func(_ *response, b *api.Block) { b.BlockHash[0]++ })},
		{"P6-paid-once", "paid 2 times", editPayment(protocol.Withdrawal, duplicatePayment)},
		{"P6-paid-once", "paid 0 times", editPayment(protocol.Withdrawal, func(p *ledger.Transfer, _ *batch) { p.Memo = "" })},
		{"P6-paid-once", "expected", editPayment(protocol.Withdrawal, func(p *ledger.Transfer, _ *batch) { p.To[0]++ })},
		{"P6-paid-once", "expected", editPayment(protocol.LimitRefund, func(p *ledger.Transfer, _ *batch) { p.Amount-- })},
		{"payout-latency", "with a threshold signing", delayBatches(1)},
		{"balances", "/balances", editResponses("/balances", func(_ *response, b *api.Balances) { b.Balances[0].Held = "7.777" })},
		{"balances", "all ", dropMessages(api.MessageUpdate, api.TopicAccountPrefix, 2)},
		{"trades", "matching side", editFills(func(fill *api.Fill) { fill.Side = "buy" })},
		{"trades", "violates order", editFills(func(fill *api.Fill) { fill.Price = "99.000" })},
		{"final-lookups", "changed", editResponses(lookupPathPrefix, func(_ *response, l *api.TransactionLookup) { l.Operations = nil })},
		{"final-lookups", "not found", editResponses(lookupPathPrefix, func(r *response, _ *any) { r.StatusCode = http.StatusNotFound })},
		{"final-lookups", "reported as final", delayBatches(1)},
		{"equal-responses", "differs", editResponses("/deposits", func(_ *response, page *api.Page[api.Deposit]) { page.Items = nil })},
		{"syncing", "served while", editResponses(statusPath, func(_ *response, s *api.Status) { s.State = api.StateSyncing })},
		{"restart", "after being down", editResponses(limitPath, func(_ *response, l *api.Limit) { l.Height = 1 })},
		{"streams", "sent block", dropMessages(api.MessageUpdate, api.TopicBlocks, 10)},
		{"streams", "never revoked", dropMessages(api.MessageRollback, "", 1)},
		{"book-streams", "differs", dropMessages(api.MessageUpdate, api.TopicBookPrefix, 2)},
	}
}

func TestEachCheckFailsOnACorruptedRecord(t *testing.T) {
	isTested := map[string]bool{}
	for fixturePath, corruptions := range map[string][]corruption{
		version1Fixture:  listVersion1Corruptions(),
		version2Fixture:  listVersion2Corruptions(),
		upgradeFixture:   listUpgradeCorruptions(),
		lifecycleFixture: listLifecycleCorruptions(),
		evmFixture:       listEVMCorruptions(),
		version6Fixture:  slices.Concat(listConditionCorruptions(), listMatchingCorruptions(), listReadCorruptions(), listSubscriptionCorruptions()),
	} {
		for _, test := range corruptions {
			isTested[test.check] = true
		}
		runCorruptions(t, fixturePath, corruptions)
	}
	for _, check := range allChecks {
		if !isTested[check.name] {
			t.Errorf("check %s has no corruption", check.name)
		}
	}
}

// runCorruptions requires the expected violation from each corruption.
func runCorruptions(t *testing.T, fixturePath string, corruptions []corruption) {
	for _, test := range corruptions {
		t.Run(test.check+"/"+test.expectedViolation, func(t *testing.T) {
			t.Parallel()
			corrupted := loadFixture(t, fixturePath)
			test.corruptRecord(corrupted)
			index := slices.IndexFunc(allChecks, func(candidate check) bool { return candidate.name == test.check })
			results := runChecks(corrupted, allChecks[index:index+1])
			if !strings.Contains(strings.Join(results[0].violations, "\n"), test.expectedViolation) {
				t.Errorf("violations are %q", results[0].violations)
			}
			if writeResults(io.Discard, results) == nil {
				t.Error("writeResults returned no error")
			}
		})
	}
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add([]byte(`{"response":{"path":"/v1/status"}}` + "\n" + `{"trailer":{"version":1,"genesis":{},"authority":{},"encoded_blocks":[""]}}`))
	f.Fuzz(func(t *testing.T, lines []byte) {
		if decoded, err := decodeRecord(bytes.NewReader(lines)); err == nil && len(decoded.blocks) == 0 {
			t.Error("a record without blocks was accepted")
		}
	})
}
