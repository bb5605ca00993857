package node

import (
	"context"
	"time"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/ledger"
)

// stepState is the part of a node that only a step may use.
type stepState struct {
	controller *controller.Controller
	// wakeTimer runs an empty step at wakeAtMs on the controller's clock.
	wakeTimer *time.Timer
	wakeAtMs  uint64

	// identity is the key that the transport authenticates with, and peerEndpoints its peer set.
	identity      *ledger.PrivateKey
	peerEndpoints map[ledger.PublicKey]string

	// publishedStatus is what node.status was derived from.
	publishedStatus        controller.Status
	isPeerRefreshScheduled bool
	// headReceiveTime is when the head block arrived, until the first batch submission after it.
	headReceiveTime time.Time
}

// runStep gives the controller one input and starts the work that results. After the node has stopped it
// does nothing, so a late timer starts no goroutine.
func (n *node) runStep(input func()) {
	n.stepMutex.Lock()
	defer n.stepMutex.Unlock()
	if n.ctx.Err() != nil {
		return
	}
	n.controller.AdvanceTime(uint64(time.Since(n.startTime).Milliseconds()))
	input()
	n.dispatchOutput(n.controller.TakeOutput())
	n.publishStatus()
}

// waitForLastStep keeps node.tasks from finishing while a step that a timer started can still add a task.
func (n *node) waitForLastStep(ctx context.Context) {
	<-ctx.Done()
	n.stepMutex.Lock()
	defer n.stepMutex.Unlock()
	n.scheduleWake(0)
}

func (n *node) dispatchOutput(output controller.Output) {
	for _, submission := range output.Submissions {
		if submission.HoldsBatches() && !n.headReceiveTime.IsZero() {
			n.metrics.observeStage(stageCollect, n.headReceiveTime)
			n.headReceiveTime = time.Time{}
		}
		n.startTask(func(ctx context.Context) { n.submitTransactions(ctx, submission) })
	}
	for _, message := range output.Messages {
		n.transport.Send(message.To, append([]byte{kindController}, message.Payload...))
	}
	for _, message := range output.RelayMessages {
		n.transport.Send(message.To, append([]byte{kindRelay}, message.Payload...))
	}
	if len(output.RelayedBlocks) > 0 {
		n.follower.AddRelayedBlocks(output.RelayedBlocks)
	}
	for _, address := range output.AccountQueries {
		n.startTask(func(ctx context.Context) { n.queryAccount(ctx, address) })
	}
	if output.ReplayRequired {
		n.tasks.Go(n.replayMismatch)
	}
	n.scheduleWake(output.WakeAtMs)
}

func (n *node) scheduleWake(wakeAtMs uint64) {
	if wakeAtMs == n.wakeAtMs {
		return
	}
	n.wakeAtMs = wakeAtMs
	if n.wakeTimer != nil {
		n.wakeTimer.Stop()
	}
	if wakeAtMs != 0 {
		delay := time.Duration(wakeAtMs)*time.Millisecond - time.Since(n.startTime)
		n.wakeTimer = time.AfterFunc(delay, func() { n.runStep(func() { n.wakeAtMs = 0 }) })
	}
}

func (n *node) submitTransactions(ctx context.Context, submission controller.Submission) {
	start := time.Now()
	results, err := n.ledger.BroadcastTransactions(ctx, submission.Transactions)
	switch {
	case ctx.Err() != nil:
	case err != nil:
		n.submitWarning.Do(func() { n.Logger.Warn("submitting to the ledger failed", "error", err) })
	case submission.HoldsBatches():
		n.metrics.observeStage(stageSubmit, start)
		n.Logger.Debug("submitted batches", "first_sequence", submission.Transactions[0].Transaction.Sequence,
			"count", len(results), "first_code", results[0].Code)
	case results[0].Code == ledger.SubmitUnknownAccount:
		n.submitWarning.Do(func() {
			n.Logger.Warn("the signing key has no ledger account, so heartbeats are refused; transfer any amount to it",
				"address", submission.Transactions[0].Transaction.Sender)
		})
	}
	n.runStep(func() { n.controller.HandleSubmitResults(submission, results) })
}

func (n *node) queryAccount(ctx context.Context, address ledger.Address) {
	// Nothing proves the sequence number that a heartbeat needs, so no single endpoint may supply them
	// all. A query about custody is urgent instead, and goes to the endpoint that is known to answer.
	getAccount := n.ledger.SampleAccount
	if address == n.genesis.Custody.Address {
		getAccount = n.ledger.GetAccount
	}
	var answer *ledger.Account
	if account, err := getAccount(ctx, address); err == nil {
		answer = &account
	}
	n.runStep(func() { n.controller.HandleAccount(address, answer) })
}
