package server

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/admission"
	"github.com/kaldera-market/kaldera/internal/node/gateway/forwarder"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const (
	// The wait of a block's outcomes counts for a tenth, because they all become ready at once.
	wakeDelayDivisor = 10
	// A stream's outcomes take a tenth of the time of a request's, and their wait counts for half.
	streamWakeDelayDivisor = 2
	// backlogDelayMax bounds what the outcomes, the verification and the accept queue count for. None gets an urgent request refused.
	backlogDelayMax = 400 * time.Millisecond
	// replayToleranceMax is the lag from which a node slows its clients although other nodes' clients cause most of it.
	replayToleranceMax = time.Second
	// signerDelayFactor multiplies the delay of a node for whose signatures payouts wait.
	signerDelayFactor = 3
	// signerFloodDelay is the weighted delay at which even refusing requests delays a signer's blocks and signatures.
	signerFloodDelay = 750 * time.Millisecond
	// costlyReadRetryInterval is the time between a costly read's attempts to be admitted.
	costlyReadRetryInterval = 10 * time.Millisecond
)

func (s *Server) newAdmissionPolicy() *admission.Policy {
	return admission.NewPolicy(admission.Options{
		Profile: s.options.Genesis.Profile(), RequestsPerSecondMax: cmp.Or(s.options.RequestsPerSecondMax, DefaultRequestsPerSecondMax),
		GetDelays: s.measureDelays, GetLedgerLimit: s.getLedgerLimit,
	})
}

func (s *Server) isSigning() bool {
	return !s.options.IsGateway && s.options.Backend.GetStatus().Signing
}

// measureDelays implements admission.Options.GetDelays.
func (s *Server) measureDelays() admission.Delays {
	factor := time.Duration(1)
	if s.isSigning() {
		factor = signerDelayFactor
	}
	verificationDelay, queueDelay, urgentQueueDelay := s.gateway.Forwarder.GetDelays()
	// A flooded signer paces its accept queue, so that queue alone must not make it count as flooded.
	backlogDelay := factor * max(s.gateway.Watchers.GetWakeDelay()/wakeDelayDivisor, s.listener.getAcceptDelay(), verificationDelay)
	orderDelay := max(queueDelay, verificationDelay, s.measureReplayDelay()) + s.traders.poller.GetDelay() + s.traders.hub.GetWakeDelay()/streamWakeDelayDivisor
	return admission.Delays{
		Processor: max(factor*max(s.options.getInputDelay(), s.traders.poller.GetDelay()), min(backlogDelay, backlogDelayMax)),
		Queue:     orderDelay, UrgentQueue: max(urgentQueueDelay, verificationDelay/2),
	}
}

// getLedgerLimit implements admission.Options.GetLedgerLimit. The orders of a halt would execute late, and delay the cancels that follow it.
func (s *Server) getLedgerLimit() float64 {
	if s.isLedgerSilent() {
		return 0
	}
	return s.gateway.Forwarder.GetOrderLimit(s.options.getInputDelay())
}

// measureReplayDelay returns by how much a block waits longer for its outcomes than a tolerance of at least one interval, within which a node keeps pace.
func (s *Server) measureReplayDelay() time.Duration {
	status := s.options.Backend.GetStatus()
	headHeight := cmp.Or(s.gateway.GetBranch().Head.Height, status.Head.Height)
	if status.State != api.StateLive { // Fewer orders would not help it.
		headHeight = status.LedgerHeight
	}
	// Slowing the node's own clients helps only as far as they fill the blocks.
	tolerance := time.Duration(s.options.Genesis.Profile().IntervalMs()) * time.Millisecond
	ownWeight := max(1, s.gateway.Forwarder.GetHeadWeight())
	tolerance = max(tolerance, min(tolerance*time.Duration(s.traders.getHeadLoad().weight)/time.Duration(ownWeight), replayToleranceMax))
	return s.replayLag.Measure(time.Now(), headHeight, status.LedgerHeight, tolerance)
}

// admitWork charges sender in class, or returns the error for its refusal.
func (s *Server) admitWork(class admission.Class, sender client, cost, overdraft float64) error {
	if sender.isShared {
		cost /= sharedAddressFactor
	}
	refusal := s.policy.Admit(class, sender.key, cost, overdraft)
	if refusal == nil {
		return nil
	}
	err := sender.newRateLimitError("exceeded its rate of transactions; retry after the time in Retry-After")
	if refusal.IsOverload {
		err = render.NewError(api.CodeOverloaded, "requests arrive faster than this node serves them; retry or use another node")
	}
	err.RetryAfterMs, err.PauseOrders = uint64(refusal.RetryAfter.Milliseconds()), refusal.IsOverload && refusal.IsCrowded
	return err
}

// admitOrders charges sender for transactions that are not urgent. A size of 0 only checks that it has credit.
func (s *Server) admitOrders(sender client, sizeBytes int, overdraftBytes float64) error {
	return s.admitWork(admission.ClassOrder, sender, float64(sizeBytes), overdraftBytes)
}

// admitUrgent charges sender for urgent transactions, of which last ends the request. Beyond its request rate they count as
// orders, so one client's cancels cannot take the other clients' share.
func (s *Server) admitUrgent(sender client, signatureCount, sizeBytes int, overdraftBytes float64, last *forwarder.Transaction) error {
	if s.admitWork(admission.ClassUrgent, sender, float64(signatureCount+sizeBytes/bodyBytesPerCost), 0) == nil {
		return nil
	}
	err := s.admitOrders(sender, sizeBytes, overdraftBytes)
	if err != nil && slices.ContainsFunc(last.Signed.Transaction.Operations, isWithdrawOrCancelAll) && s.admitWork(admission.ClassExit, sender, 1, 0) == nil {
		return nil
	}
	return err
}

// checkForgeries returns an error while sender has exceeded its rate of invalid signatures.
func (s *Server) checkForgeries(sender client) error {
	return s.admitWork(admission.ClassForgery, sender, 0, 0)
}

// chargeForgeries charges sender for those of receipts whose verification has failed.
func (s *Server) chargeForgeries(sender client, receipts []forwarder.Receipt) {
	for _, receipt := range receipts {
		if receipt.IsForged() {
			_ = s.admitWork(admission.ClassForgery, sender, float64(receipt.GetTransaction().CountSignatures()), math.Inf(1)) // It admits any debt.
		}
	}
}

// admitOrderRequest is admitOrders for an HTTP request, whose wait would take one of the connections that cancels need.
func (s *Server) admitOrderRequest(sender client, sizeBytes int) error {
	if err := s.makeConnectionRoom(); err != nil {
		return err
	}
	return s.admitOrders(sender, sizeBytes, 0)
}

// makeConnectionRoom returns an error if the node lacks connections, and no idle trader stream can yield one.
func (s *Server) makeConnectionRoom() error {
	if !s.limits.lacksConnections() || s.traders.hub.EndIdleSession() {
		return nil
	}
	return render.NewError(api.CodeOverloaded, "streams and waiting requests hold too many of this node's connections; retry or use another node")
}

// computeOrderPause returns the pause that the refusal of an order would ask of sender now, or 0.
func (s *Server) computeOrderPause(sender client) time.Duration {
	if refusal := s.policy.Admit(admission.ClassOrder, sender.key, 0, 0); refusal != nil && refusal.IsOverload && refusal.IsCrowded {
		return refusal.RetryAfter
	}
	return 0
}

// admitCostlyRead delays a costly read while the processor is busy, and returns an error if ctx ends first. Open pages
// read just after a block, while the outcomes of that block briefly take the whole processor.
func (s *Server) admitCostlyRead(ctx context.Context) error {
	for s.admitWork(admission.ClassCostlyRead, getClient(ctx), 1, 0) != nil {
		if !wait.Sleep(ctx, costlyReadRetryInterval) {
			return render.NewError(api.CodeOverloaded, "this node has no processor time for costly reads; retry or use another node")
		}
	}
	return nil
}

// isShedding reports whether the node is refusing orders for lack of capacity.
func (s *Server) isShedding() bool { return s.policy.GetAdmittedShare() < 1 }

// isSignerOverloaded reports whether the node must close each connection that it answers, and accept new ones slowly.
// That bounds the work which clients can cause a signer.
func (s *Server) isSignerOverloaded() bool {
	return s.isSigning() && s.policy.GetDelays().Processor >= signerFloodDelay
}
