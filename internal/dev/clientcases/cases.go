package clientcases

import (
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

// The endings of docs/clients.md, and that of a wait for finality after a fork.
const (
	accepted          = "accepted"
	rejected          = "rejected"
	rejectedNotFinal  = "rejected_not_final"
	partiallyExecuted = "partially_executed"
	paymentRefused    = "payment_refused"
	failed            = "failed"
	unconfirmed       = "unconfirmed"
	alreadySubmitted  = "already_submitted"
	resultChanged     = "result_changed"
)

// testCase runs in each combination, with an account of its own. It must leave no order open.
type testCase struct {
	name string
	run  func(s *session)
	// exclusions maps a language or a ledger to the reason why the case does not apply there.
	exclusions map[string]string
	// stepsBlocks is set if the case produces blocks itself, and so runs alone.
	stepsBlocks bool
}

var (
	ask       = request{Kind: "order", ID: 7, Side: "sell", Amount: "2", Price: "100"}
	cancelAll = request{Kind: "cancel_all"}
	waitFinal = request{Kind: "wait_final"}
)

var testCases = []testCase{
	{name: "accepted calls move funds once", run: func(s *session) {
		s.expectEnding(accepted, request{Kind: "deposit", Amount: "5"})
		s.expectEnding(accepted, request{Kind: "withdraw", Amount: "2"})
		s.waitForChange(change{walletCents: -300, exchangeCents: 300})
	}},
	{name: "guards fail a call before it is sent", run: func(s *session) {
		s.expectEnding(accepted, request{Kind: "deposit", Amount: "5"})
		s.expectEnding(failed, request{Kind: "withdraw", Amount: "2", Recipient: s.formatAddress(s.custody)}, "custody")
		s.expectEnding(failed, request{Kind: "withdraw", Amount: "1.0000001"}, "decimal")
		s.expectEnding(failed, request{Kind: "order", Side: "sell", Amount: "2.0001", Price: "100"}, "decimal")
		s.expectChange(change{walletCents: -500, exchangeCents: 500})
	}},
	{
		name:       "a far price fails although the client has read an older book",
		exclusions: map[string]string{typeScript: "like CCXT, createOrder has no price guard; the page has its own"},
		run: func(s *session) {
			s.expectEnding(accepted, request{Kind: "deposit", Amount: "5"})
			s.expectEnding(accepted, request{Kind: "order", Side: "buy", Amount: "2", Price: "1"})
			s.expectEnding(failed, request{Kind: "order", Side: "sell", Amount: "10", Price: "0.2"}, "price")
			s.expectEnding(accepted, cancelAll)
			s.expectChange(change{walletCents: -500, exchangeCents: 500})
		},
	},
	{name: "another network id fails a payment", run: func(s *session) {
		s.options.NetworkID[0]++
		s.expectEnding(failed, request{Kind: "deposit", Amount: "5"}, "network")
		s.expectChange(change{})
	}},
	{
		name:       "a node of another exchange executes nothing",
		exclusions: map[string]string{geth: "the signed chain id names the custody contract, so no other exchange can execute a transaction"},
		run: func(s *session) {
			s.expectEnding(accepted, ask)
			s.options.TimeoutMs = 2000
			s.closeClient()
			s.proxy.redirectSubmissions(s.OtherNodeURL)
			s.expectEnding(unconfirmed, cancelAll)
			s.expectChange(change{orderCount: 1})
			s.expectNoSubmission(s.OtherNodeURL)
			s.options.TimeoutMs = 0
			s.proxy.redirectSubmissions(s.NodeURL)
			s.closeClient()
			s.expectEnding(accepted, cancelAll)
		},
	},
	{name: "a final rejection moves no funds", run: func(s *session) {
		s.expectEnding(rejected, request{Kind: "cancel", ID: 7}, "unknown_order")
		s.expectEnding(rejected, request{Kind: "deposit", Amount: "5", Memo: "withdraw 6000 USD"})
		s.waitForChange(change{})
	}},
	{
		name:       "a refused payment has left the exchange",
		exclusions: map[string]string{simulated: "its coins refuse no recipient"},
		run: func(s *session) {
			s.expectEnding(accepted, request{Kind: "deposit", Amount: "5"})
			s.expectEnding(paymentRefused, request{Kind: "withdraw", Amount: "2", Recipient: s.formatAddress(s.BlockedRecipient)})
			s.expectChange(change{walletCents: -500, exchangeCents: 300})
		},
	},
	{name: "a refused call does not block its lane", run: func(s *session) {
		s.expectEnding(failed, request{Kind: "unchecked_deposit", Amount: "900000000"})
		s.expectEnding(accepted, request{Kind: "deposit", Amount: "5"})
		s.expectChange(change{walletCents: -500, exchangeCents: 500})
	}},
	{name: "a timeout is unconfirmed, and the call may still execute", run: func(s *session) {
		s.expectEnding(accepted, ask)
		s.options.TimeoutMs = 1000
		s.closeClient()
		release := s.proxy.holdSubmissions()
		s.expectEnding(unconfirmed, cancelAll)
		s.expectChange(change{orderCount: 1})
		release()
		s.waitForChange(change{})
	}},
	{
		name:       "a signed file executes once",
		exclusions: map[string]string{geth: "a wallet signs no transaction file"},
		run: func(s *session) {
			s.expectEnding(accepted, request{Kind: "deposit", Amount: "5"})
			submission := request{Kind: "submit_file", File: s.signWithdrawalFile("2")}
			s.expectEnding(accepted, submission)
			s.expectEnding(alreadySubmitted, submission)
			s.waitForChange(change{walletCents: -300, exchangeCents: 300})
		},
	},
	{name: "a cancel undoes an earlier call without waiting for its read", run: func(s *session) {
		s.expectEnding(accepted, ask)
		release := s.proxy.holdReads("/orders/7")
		reduction := s.startCall(request{Kind: "reduce", ID: 7, Amount: "1"})
		s.waitUntilHeld()
		s.expectEnding(accepted, cancelAll)
		release()
		s.expectNoEffect(reduction)
	}},
	{name: "a cancel covers an earlier order that is signed", run: func(s *session) {
		s.expectEnding(accepted, cancelAll)
		release := s.proxy.holdSubmissions()
		order := s.startCall(ask)
		s.waitUntilHeld()
		cancellation := s.startCall(cancelAll)
		release()
		s.expectResult(accepted, order)
		s.expectResult(accepted, cancellation)
	}},
	{name: "a cancel-all of a trade-only key without its account is no success", run: func(s *session) {
		s.options.TradeKey, s.options.IsDelegated = s.grantTradeKey(), true
		s.expectEnding(accepted, ask)
		s.options.IsDelegated = false
		s.closeClient()
		s.expectNoEffect(s.startCall(cancelAll))
		s.expectChange(change{orderCount: 1})
		s.options.IsDelegated = true
		s.closeClient()
		s.expectEnding(accepted, cancelAll)
	}},
	{name: "an order is not placed after its deadline", run: func(s *session) {
		s.expectEnding(accepted, cancelAll)
		release := s.proxy.holdSubmissions()
		order := s.startCall(ask)
		s.waitUntilHeld()
		s.waitForLedgerTime(11 * time.Second)
		release()
		s.expectResult(rejected, order, protocol.ReasonPlacementLate.String())
	}},
	{name: "an order is not placed without the switch that its client has set", run: func(s *session) {
		otherKey := s.grantTradeKey()
		s.expectEnding(accepted, request{Kind: "switch", DurationMs: 3_600_000})
		s.removeSwitch(otherKey)
		s.expectEnding(rejected, ask, protocol.ReasonSwitchNotSet.String())
		s.expectEnding(accepted, request{Kind: "switch"})
		s.expectEnding(accepted, ask)
		s.expectEnding(accepted, request{Kind: "switch", DurationMs: 3000})
		s.waitForChange(change{})
	}},
	{
		name: "a cancel that overtakes a deposit's order is partially executed", stepsBlocks: true,
		exclusions: map[string]string{geth: "a wallet sends its deposit to geth, on neither transport"},
		run: func(s *session) {
			s.options.ReturnsAtInclusion = false
			release := s.proxy.holdNextSubmission()
			deposit := s.startCall(request{Kind: "deposit", Amount: "5", Memo: "buy 2 KAL @ 1"})
			s.waitUntilHeld()
			cancellation := s.includeCall(cancelAll)
			release()
			s.expectResult(partiallyExecuted, s.stepUntilEnded(cancellation), "deposit")
			s.expectResult(accepted, s.stepUntilEnded(deposit))
			require.Equal(s.t, change{walletCents: -500, exchangeCents: 500, orderCount: 1}, s.readChange())
			s.expectResult(accepted, s.stepUntilEnded(s.startCall(cancelAll)))
		},
	},
	{name: "a rejection before finality is marked", stepsBlocks: true, run: func(s *session) {
		s.expectResult(rejectedNotFinal, s.includeCall(request{Kind: "cancel", ID: 7}), "unknown_order")
	}},
	{name: "finality reports an order that a fork has undone", stepsBlocks: true, run: func(s *session) {
		order := ask
		order.ExpiryHeight = s.getHeight() + 6
		s.expectResult(accepted, s.includeCall(order))
		s.Postpone(s.getSender(), int(order.ExpiryHeight-s.getHeight())+1)
		s.expectResult(resultChanged, s.stepUntilEnded(s.startCall(waitFinal)))
	}},
}
