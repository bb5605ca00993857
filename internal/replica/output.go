package replica

import (
	"cmp"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Output is what the runtime must do after some inputs.
type Output struct {
	// Messages has at most one message for each peer, those with signatures first. Losing one is safe.
	Messages []Message
	// Submissions are independent calls of ledger.Client.SubmitTransactions. Each needs exactly one
	// call of HandleSubmitResults.
	Submissions []Submission
	// AccountQueries are calls of ledger.Client.GetAccount. Each needs exactly one call of HandleAccount.
	AccountQueries []ledger.Address
	// Finalized lists the newly final blocks in ascending order.
	Finalized []protocol.Checkpoint
	// ReplayRequired asks for ReplaceChain with a chain at the genesis.
	ReplayRequired bool
	// WakeAtMs, unless 0, is the time at which to call AdvanceTime and TakeOutput if no input arrives.
	WakeAtMs uint64
}

// Message is an encoded Content for the peer that authenticated with the key To.
type Message struct {
	To      ledger.PublicKey
	Payload []byte
}

// Submission is either batches in sequence order or one heartbeat.
type Submission struct {
	Transactions []*ledger.SignedTransaction
	// batchIDs saves hashing the batches again. It is nil for a heartbeat.
	batchIDs []ledger.Hash
}

// IsHeartbeat reports whether s holds the node's own transaction instead of batches.
func (s Submission) IsHeartbeat() bool { return s.batchIDs == nil }

// TakeOutput returns the work that the inputs since the last call have caused. Signing and
// verification happen here, so a runtime that handles many inputs first does less of both.
func (r *Replica) TakeOutput() Output {
	if r.state == Syncing && r.suspectedHalt == nil && r.isCaughtUp() {
		r.state = Live
	}
	if r.state == Live && len(r.config.Keys) > 0 {
		r.outputMessages()
		r.outputBatches()
		r.startHeartbeat()
		retryMs, attestationMs := r.pool.GetRetryTimeMs(r.nowMs), r.getAttestationTimeMs()
		r.output.WakeAtMs = cmp.Or(min(retryMs, attestationMs), retryMs, attestationMs)
	}
	if r.nowMs >= r.attestation.flushAtMs {
		r.updateFeed()
	}
	output := r.output
	r.output = Output{}
	return output
}

func (r *Replica) outputMessages() {
	var messages messageBuilder
	for _, delivery := range r.pool.TakeDeliveries() {
		if collector := r.findConnectedPeer(delivery.To); collector != nil {
			content := messages.getContent(collector.Key)
			content.Shares = append(content.Shares, delivery.Shares...)
		}
	}
	r.addAttestations(&messages)
	for _, key := range messages.recipients {
		payload := messages.contents[key].Encode()
		r.output.Messages = append(r.output.Messages, Message{To: key, Payload: payload})
		r.counters.MessagesSent++
		r.counters.BytesSent += uint64(len(payload))
	}
}

func (r *Replica) outputBatches() {
	if transactions, batchIDs := r.pool.TakeTransactions(r.nowMs); len(transactions) > 0 {
		r.output.Submissions = append(r.output.Submissions, Submission{Transactions: transactions, batchIDs: batchIDs})
	}
	if r.pool.TakeMempoolQuery() {
		r.output.AccountQueries = append(r.output.AccountQueries, r.config.Genesis.Custody.Address)
	}
}

// HandleSubmitResults reports the ledger's answer to a submission. results is nil if there was none.
func (r *Replica) HandleSubmitResults(submission Submission, results []ledger.SubmitResult) {
	if len(results) != len(submission.Transactions) {
		results = make([]ledger.SubmitResult, len(submission.Transactions))
	}
	if submission.IsHeartbeat() {
		r.finishHeartbeat(results[0].IsPending())
	}
	for index, batchID := range submission.batchIDs {
		r.pool.HandleSubmitResult(submission.Transactions[index].Transaction.Sequence, batchID, results[index].Code, r.nowMs)
	}
}

// HandleAccount reports the ledger's answer to an account query. account is nil if there was none.
func (r *Replica) HandleAccount(address ledger.Address, account *ledger.Account) {
	switch {
	case address != r.config.Genesis.Custody.Address:
		r.submitHeartbeat(account)
	case account == nil:
		r.pool.HandlePendingSequence(0)
	default:
		r.pool.HandlePendingSequence(account.PendingSequences[protocol.LaneTransfer])
	}
}

// messageBuilder merges everything for one peer into one message. The zero value is empty.
type messageBuilder struct {
	recipients []ledger.PublicKey
	contents   map[ledger.PublicKey]*Content
}

func (b *messageBuilder) getContent(recipient ledger.PublicKey) *Content {
	if b.contents == nil {
		b.contents = map[ledger.PublicKey]*Content{}
	}
	if b.contents[recipient] == nil {
		b.contents[recipient], b.recipients = new(Content), append(b.recipients, recipient)
	}
	return b.contents[recipient]
}
