package simulation

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/controller/cosign"
	"github.com/kaldera-market/kaldera/internal/dev/faulty"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// requestTimeoutMs is the time after which a node gives up on a request to the ledger.
const requestTimeoutMs = 5_000

func (p *process) canReachLedger() bool { return !p.ledger.isStopped && !p.node.isLedgerDisconnected }

func (p *process) submitTransactions(submission controller.Submission) {
	if submission.HoldsBatches() {
		for _, signed := range submission.Transactions {
			p.submittedAtMs[signed.Transaction.Sequence] = p.nowMs
		}
	}
	callLedger(p, func() []ledger.SubmitResult {
		if p.node.hasLyingMirror {
			return faulty.ReportAccepted(submission.Transactions)
		}
		if !submission.HoldsBatches() {
			return p.ledger.SubmitTrusted(submission.Transactions...)
		}
		if p.drawPercent(p.lossPercent) {
			// The answer of a mirror that has not seen the anchor.
			return slices.Repeat([]ledger.SubmitResult{{Code: ledger.SubmitUnknownAnchor}}, len(submission.Transactions))
		}
		return p.ledger.Submit(submission.Transactions...)
	}, func(results []ledger.SubmitResult) { p.controller.HandleSubmitResults(submission, results) })
}

func (p *process) queryAccount(address ledger.Address) {
	callLedger(p, func() *ledger.Account {
		account := p.ledger.GetAccount(address)
		if p.node.hasLyingMirror {
			account.PendingSequences[protocol.LaneTransfer] += cosign.BatchesMax
		}
		return &account
	}, func(account *ledger.Account) { p.controller.HandleAccount(address, account) })
}

// callLedger runs serveRequest on the ledger and passes its reply to handleReply. If the request or
// the reply is lost, handleReply gets the zero value at the timeout. A request outlives its sender.
func callLedger[Reply any](p *process, serveRequest func() Reply, handleReply func(Reply)) {
	timeoutAtMs := p.nowMs + requestTimeoutMs
	p.scheduleAfter(p.drawLedgerDelayMs(), func() {
		var reply Reply
		replyAtMs := p.nowMs + p.drawLedgerDelayMs()
		switch {
		case !p.canReachLedger():
		case p.drawPercent(p.lossPercent):
			if isOnlyReplyLost := p.drawPercent(50); isOnlyReplyLost {
				serveRequest()
			}
			replyAtMs = timeoutAtMs
		default:
			reply = serveRequest()
		}
		p.scheduleAt(replyAtMs, func() { p.handleInput(func() { handleReply(reply) }) })
	})
}
