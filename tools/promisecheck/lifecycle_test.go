package main

import (
	"slices"
	"strings"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

// lifecycleFixture is a real record of `run-local lifecycle` with 9 traders. To keep it small, it lacks trials, stages and the replicas'
// statuses, and has only node 1's statuses, networks and signers.
const lifecycleFixture = "testdata/record-lifecycle.jsonl.gz"

func replaceEndings(clientName, oldEnding, newEnding string) func(*record) {
	return func(f *record) {
		for _, sent := range f.requests {
			if sent.Client == clientName && sent.Ending == oldEnding {
				if sent.Ending = newEnding; newEnding == endingFailed {
					sent.Outcome = nil
				}
			}
		}
	}
}

func editConnectorAnswers(edit func(*connectorAnswer)) func(*record) {
	return func(f *record) {
		for _, order := range f.connectorOrders {
			for index := range order.Answers {
				edit(&order.Answers[index])
			}
		}
	}
}

func editLastBlock(edit func(*ledger.Block)) func(*record) {
	return func(f *record) { edit(f.blocks[len(f.blocks)-1]) }
}

func editLastMembership(edit func(*membershipReport)) func(*record) {
	return func(f *record) { edit(f.membershipReports[len(f.membershipReports)-1]) }
}

// editLedgerOperations leaves the blocks' hashes as they are, because those cover only the headers.
func editLedgerOperations(edit func(*ledger.Operation)) func(*record) {
	return func(f *record) {
		for _, final := range indexChain(f).transactions {
			for index := range final.Operations {
				edit(&final.Operations[index])
			}
		}
	}
}

func removeOperations[T protocol.Operation]() func(*record) {
	return editLedgerOperations(func(operation *ledger.Operation) {
		decoded, _ := protocol.DecodeOperation(operation.Data)
		if _, isMatch := decoded.(T); isMatch {
			operation.Data = protocol.EncodeOperation(protocol.NoOp{})
		}
	})
}

// addToOperatorPayouts adds units[index] to each closing payout of the genesis operator with that index.
func addToOperatorPayouts(units ...int64) func(*record) {
	return func(f *record) {
		for index, addend := range units {
			editLedgerOperations(func(operation *ledger.Operation) {
				if transfer := operation.Transfer; transfer != nil && transfer.To == f.Genesis.Operators[index].Owner &&
					strings.HasPrefix(transfer.Memo, "kaldera:"+protocol.ClosingPayout.String()) {
					transfer.Amount = uint64(int64(transfer.Amount) + addend)
				}
			})(f)
		}
	}
}

func listOtherClientCorruptions() []corruption {
	return []corruption{
		{"other-clients", "cli reported", replaceEndings(clientCLI, endingAccepted, endingRejected)},
		{"other-clients", "typescript reported", replaceEndings(clientTypeScript, endingRejected, endingAccepted)},
		{"client-outcomes", "the client did not confirm it", replaceEndings(clientCLI, endingAccepted, endingFailed)},
		{"client-outcomes", "did not confirm", replaceEndings(clientTypeScript, endingAccepted, endingFailed)},
		{"connector", "but the placed ids are", editConnectorAnswers(func(answer *connectorAnswer) { answer.OrderID++ })},
		{"connector", "although every request failed", editConnectorAnswers(func(answer *connectorAnswer) { *answer = connectorAnswer{Code: -1001} })},
		{"connector", "was called a duplicate", editConnectorAnswers(func(answer *connectorAnswer) { *answer = connectorAnswer{Code: -2010, Message: duplicateMessage} })},
		{"connector", " times", editStreamedOrders(func(order *api.Order) { order.Quantity = "0.001" })},
	}
}

func listLifecycleCorruptions() []corruption {
	return slices.Concat(listOtherClientCorruptions(), []corruption{
		{"handovers", "drops a handover", editLastBlock(func(block *ledger.Block) { block.Handovers = "" })},
		{"handovers", "lacks the signature", editLastBlock(func(block *ledger.Block) { block.Signature[0]++ })},
		{"handovers", "network id has changed", editResponses(networkPath, func(_ *response, network *api.Network) { network.NetworkID[0]++ })},
		{"replica-changes", "is not signed", editLastMembership(func(report *membershipReport) { report.Signature[0]++ })},
		{"replica-changes", "has 2 voters", editLastMembership(func(report *membershipReport) { report.Replicas.Replicas[0].IsLearner = true })},
		{"replica-changes", "two lists", editLastMembership(func(report *membershipReport) { report.Replicas.Replicas[0].Index++ })},
		{"replica-changes", "went back", editLastMembership(func(report *membershipReport) { report.Version = ledgerapi.ReplicasVersion{} })},
		{"restores", "returns from epoch", editLastBlock(func(block *ledger.Block) { block.Branch = 0 })},
		{"restores", "had published block", func(f *record) { f.publications[0].Height = uint64(len(f.blocks)) }},
		{"substitutes", "has not named", removeOperations[protocol.SetSigningKey]()},
		{"substitutes", "never got its seat", editLedgerOperations(func(operation *ledger.Operation) {
			if operation.Substitute != nil {
				operation.Substitute.Key = ledger.PublicKey{}
			}
		})},
		{"listings", "has 6 assets", removeOperations[protocol.ListingVote]()},
		{"listings", "has 5 assets", editResponses(networkPath, func(_ *response, network *api.Network) { network.Catalog.Assets = network.Catalog.Assets[:5] })},
		{"listings", "SupplyMax:11", raiseField("network", "supply_max")},
		{"closing", "after the closing has begun", editAccountEvents(func(events *api.AccountEvents) {
			events.Orders = slices.DeleteFunc(events.Orders, func(order api.Order) bool { return hasReason(order.Reason, protocol.ReasonVenueClosed) })
		})},
		{"closing", "units of USD after the closing", editAccountEvents(func(events *api.AccountEvents) { events.Payouts = nil })},
		{"closing", "before the payment", replaceInReads("status", `"stage":"(refunding|paying)"`, `"stage":"closed"`)},
		{"closing", "more than the fees", editFills(func(fill *api.Fill) { fill.Fee = "0.000" })},
		{"closing", "was paid", addToOperatorPayouts(-1)},
		{"closing", "was paid", addToOperatorPayouts(-1, 1)},
		{"closing", "was paid 0 units", func(f *record) {
			editLedgerOperations(func(operation *ledger.Operation) {
				if operation.Transfer != nil && operation.Transfer.To == f.Genesis.Operators[0].Owner {
					operation.Transfer = nil
				}
			})(f)
		}},
		{"closing", "that its weight gives", editResponses(signersPath, func(_ *response, signers *api.Signers) {
			signers.Operators[0].EarnedFees, signers.Operators[0].MissedFees = nil, nil
		})},
		{"closing", "no node has listed", editResponses(signersPath, func(_ *response, signers *api.Signers) { signers.Height = 0 })},
		{"P6-paid-once", "was paid 2 times", editPayment(protocol.ClosingPayout, duplicatePayment)},
	})
}
