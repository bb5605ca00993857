package main

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// evmFixture is a real record of run-evm, with 4 nodes and 7 traders. To keep it small, it lacks statuses, proofs, stages and
// book streams, and only node 1 has responses.
const evmFixture = "testdata/record-evm.jsonl.gz"

// editOperations replaces each operation of type T in the requests.
func editOperations[T protocol.Operation](edit func(T) protocol.Operation) func(*record) {
	return func(f *record) {
		for _, sent := range f.requests {
			for index, operation := range sent.Operations {
				owner, decoded := decodeForOwner(sent.Sender, operation)
				if typed, isMatch := decoded.(T); isMatch {
					if decoded = edit(typed); owner != sent.Sender {
						decoded = protocol.Delegated{Account: owner, Operation: decoded}
					}
					sent.Operations[index].Data = protocol.EncodeOperation(decoded)
				}
			}
		}
	}
}

// editConfirmedRequests edits the requests that have an outcome.
func editConfirmedRequests(edit func(*request)) func(*record) {
	return func(f *record) {
		for _, sent := range f.requests {
			if sent.Outcome != nil {
				edit(sent)
			}
		}
	}
}

func editStatements(oldText, newText string) func(*record) {
	return func(f *record) {
		for _, trial := range f.statementTrials {
			trial.CSV = strings.ReplaceAll(trial.CSV, oldText, newText)
		}
	}
}

func setSwitchDeadlines(deadline protocol.Deadline) func(*record) {
	return editOperations(func(protocol.ScheduleCancelAll) protocol.Operation {
		return protocol.ScheduleCancelAll{Deadline: deadline}
	})
}

func listEVMCorruptions() []corruption {
	pastDeadline, distantDeadline := protocol.Deadline{TimeMs: 1, DurationMs: 1}, protocol.Deadline{TimeMs: 1 << 44, DurationMs: 1 << 40}
	return []corruption{
		{"token-logs", "1 times more", func(f *record) { f.EVM.TransferLogs = append(f.EVM.TransferLogs, f.EVM.TransferLogs[0]) }},
		{"token-logs", "-1 times more", func(f *record) { f.EVM.TransferLogs = f.EVM.TransferLogs[1:] }},
		{"token-logs", "times more", editPayment(protocol.Withdrawal, func(p *ledger.Transfer, _ *ledger.IncludedTransaction) { p.To[0]++ })},
		{"token-logs", "custody holds", func(f *record) { f.EVM.CustodyBalances["USD"].SetInt64(1) }},
		{"token-logs", "not the EVM chain's block", func(f *record) { f.blocks[20].Origin[0]++ }},
		{"equal-responses", "differs", func(f *record) {
			for _, state := range []api.SettlementState{api.SettlementPaying, api.SettlementStalled} {
				body := require.Value(json.Marshal(api.Queue{History: api.Coverage{Complete: true}, Settlement: api.Settlement{State: state}}))
				f.responses = append(f.responses, &response{Path: queuePath, StatusCode: http.StatusOK, Body: body})
			}
		}},
		{"reads", "wrong open_orders", editResponses("/orders", func(_ *response, page *api.Page[api.Order]) { page.Items = nil })},
		{"reads", "wrong open_orders", dropMessages(api.MessageUpdate, api.TopicAccountPrefix, 2)},
		{"statements", "expected a balance", editStatements(",deposit,USD,", ",deposit,USD,1")},
		{"statements", "has a surplus", func(f *record) {
			for _, trial := range f.statementTrials {
				trial.EndMs += 10_000
			}
		}},
		{"early-outcomes", "returned no error", editConfirmedRequests(func(sent *request) { sent.EarlyStatuses = []string{api.OperationApplied} })},
		{"final-lookups", "order count changed", editConfirmedRequests(func(sent *request) { sent.Outcome.Operations[0].OrderCount = new(999) })},
		{"ladders", "rests as", editOperations(func(ladder protocol.ReplaceLadder) protocol.Operation {
			for index := range ladder.Asks {
				ladder.Asks[index].Quantity--
			}
			return ladder
		})},
		{"ladders", "outlived a ladder", editConfirmedRequests(func(sent *request) {
			for index := range sent.Outcome.Operations[0].Quotes {
				sent.Outcome.Operations[0].Quotes[index].Status = protocol.QuoteRejected.String()
			}
		})},
		{"ladders", "no such order", dropMessages(api.MessageUpdate, api.TopicAccountPrefix, 2)},
		{"deadlines", "open after its deadline", setSwitchDeadlines(pastDeadline)},
		{"deadlines", "before its deadline", setSwitchDeadlines(distantDeadline)},
		{"deadlines", "fills order", editOperations(func(order protocol.PlaceOrder) protocol.Operation {
			order.Deadline = pastDeadline
			return order
		})},
		{"keys", "is true, expected false", editOperations(func(protocol.GrantTradeKey) protocol.Operation { return protocol.NoOp{} })},
		{"keys", "is false, expected true", editOperations(func(grant protocol.GrantTradeKey) protocol.Operation {
			return protocol.GrantTradeKey{Key: grant.Key, Deadline: distantDeadline}
		})},
		{"keys", "replaced key", editConfirmedRequests(func(sent *request) { sent.HasReplacedKey = true })},
		{"matching-pause", "after the halt", func(f *record) {
			for index, block := range slices.Backward(f.blocks) {
				block.TimestampMs += uint64(index/10) * haltMsMin
			}
		}},
	}
}
