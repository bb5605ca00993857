package node

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kaldera-market/kaldera/internal/controller/resumption"
	"github.com/kaldera-market/kaldera/internal/node/peer"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

// reportRunner is the runtime of a resumption.Reporter.
type reportRunner struct {
	*process
	steps *stepRunner
	// conflictWarning limits the log of a conflict, which each tick finds again.
	conflictWarning rate.Sometimes

	// mutex guards reporter. It precedes the mutex of steps.
	mutex    sync.Mutex
	reporter *resumption.Reporter
}

func newReportRunner(p *process, steps *stepRunner) *reportRunner {
	config := resumption.Config{ChainID: p.genesis.ChainID, ProducerKey: p.producer, GetView: steps.getResumptionView}
	if !p.Config.IsGateway {
		config.Keys = p.keys
	}
	return &reportRunner{process: p, steps: steps, reporter: resumption.New(config), conflictWarning: rate.Sometimes{Interval: time.Minute}}
}

// runTicks returns when ctx ends.
func (r *reportRunner) runTicks(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, resumption.TickIntervalMs*time.Millisecond) {
		r.runStep(r.reporter.Tick)
	}
}

func (r *reportRunner) handlePeerMessage(sender ledger.PublicKey, payload []byte) (err error) {
	r.runStep(func() { err = r.reporter.HandleMessage(sender, payload) })
	return err
}

// runStep gives the reporter one input and starts the work that results. Only a task of the node may call it.
func (r *reportRunner) runStep(input func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	input()
	output := r.reporter.TakeOutput()
	if output.QueriesLedger {
		r.startTask(func(ctx context.Context) { r.ledger.CallEach(ctx, r.queryProposal) })
	}
	for _, report := range output.Reports {
		r.startTask(func(ctx context.Context) {
			r.ledger.CallEach(ctx, func(ctx context.Context, endpoint ledgerapi.Client) { r.logConflict(endpoint.SendReport(ctx, report)) })
		})
	}
	for _, message := range output.Messages {
		r.steps.transport.Send(message.To, append([]byte{peer.KindResumption}, message.Payload...))
	}
}

func (r *reportRunner) queryProposal(ctx context.Context, endpoint ledgerapi.Client) {
	ctx = ledgerhttp.WithSigningKeys(ctx, r.keys)
	status, err := endpoint.GetResumeStatus(ctx)
	// An endpoint that cannot name a proposal, as when it cannot reach the proposer, still gets the heads.
	_, isRefused := errors.AsType[*ledgerhttp.StatusError](err)
	// A ledger that runs while the node gets no block may have abandoned a handover. It repeats one that it is shown.
	if handovers, _ := r.producer.GetFinal(); isRefused || (err == nil && status.Proposal == nil && handovers.Len() > 0) {
		if heads := r.steps.getHeads(); len(heads.Headers) > 0 {
			r.logConflict(endpoint.ShowHeads(ctx, heads.SignedHeads))
		}
	}
	if err == nil && status.Proposal != nil {
		r.runStep(func() { err = r.reporter.HandleProposal(*status.Proposal) })
	}
	if err != nil {
		r.Logger.Debug("querying the ledger's proposal failed", "error", err)
	}
}

func (r *reportRunner) logConflict(err error) {
	if refusal, found := errors.AsType[*ledgerhttp.StatusError](err); found && refusal.StatusCode == http.StatusConflict {
		r.conflictWarning.Do(func() { r.Logger.Error("the ledger lacks blocks that a node has applied", "error", err) })
	}
}
