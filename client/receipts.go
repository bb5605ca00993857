package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/client/internal/submit"
	"github.com/kaldera-market/kaldera/client/internal/verify"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/proof"
)

// receiptWaitTime is how long one request lets a node wait for a part of a receipt. A node may also withhold it, so the next
// request goes to another.
const receiptWaitTime = 5 * time.Second

// receiptAttemptsMax bounds the requests for one receipt that a node's rate limit refuses before the next node is asked.
const receiptAttemptsMax = 3

var (
	// errNoReceipt means that a node will never have the requested part of a receipt.
	errNoReceipt         = errors.New("the node has no receipt")
	errIncompleteReceipt = errors.New("the node has not supplied the receipt")
)

// fetchReceipt returns what the node at index proves about query, after it has waited up to waitTime for part.
func (s *Sender) fetchReceipt(ctx context.Context, index int, query proof.Query, part api.ReceiptPart, waitTime time.Duration) (*proof.Result, error) {
	return s.fetchQueuedReceipt(ctx, index, query, part, waitTime, time.Now())
}

// fetchQueuedReceipt is fetchReceipt for a request that has waited for a slot since queueTime.
func (s *Sender) fetchQueuedReceipt(
	ctx context.Context, index int, query proof.Query, part api.ReceiptPart, waitTime time.Duration, queueTime time.Time,
) (*proof.Result, error) {
	if s.verifier == nil || (s.chainID.IsEVM() && s.client.evmEndpoint == nil) {
		return nil, errNoReceipt
	}
	// A payment takes a block, and is final FinalityDepth blocks later.
	usualWaitTime := time.Duration((1+ledger.FinalityDepth)*s.verifier.Network().Profile.IntervalMs()) * time.Millisecond
	ctx, stopWatching := s.client.caller.WatchRequest(ctx, index, min(waitTime, usualWaitTime))
	defer stopWatching()
	slots := s.receiptSlots.getSlots(index, part)
	if err := slots.acquireSlot(ctx, queueTime); err != nil {
		return nil, err
	}
	defer slots.releaseSlot()
	parameters := url.Values{
		"sender": {query.Slot.Sender.String()}, "lane": {fmt.Sprint(query.Slot.Lane)}, "sequence": {fmt.Sprint(query.Slot.Sequence)},
		"operation": {fmt.Sprint(query.OperationIndex)}, "until": {string(part)}, "timeout_ms": {fmt.Sprint(waitTime.Milliseconds())},
	}
	caller, receipt := s.client.caller.WithoutNetworkCheck(), new(api.Receipt)
	caller.BodyBytesMax = api.ReceiptBytesMax
	call := nodepool.Call{Target: fmt.Sprintf("%s/%s/receipt?%s", transactionsPath, query.ID, parameters.Encode()), Response: receipt}
	var err error
	for attempt := 1; ; attempt++ {
		requestCtx, cancel := context.WithTimeout(ctx, waitTime+nodepool.RequestTimeout)
		err = caller.RoundTrip(requestCtx, index, call)
		cancel()
		// The pause keeps its slot, so that the Sender's other receipts leave the rate limit time to recover.
		if !nodepool.HasCode(err, api.CodeRateLimited) || attempt == receiptAttemptsMax || !wait.Sleep(ctx, nodepool.GetRetryAfter(err)) {
			break
		}
	}
	if nodepool.HasCode(err, api.CodeNoReceipt) || IsNotFound(err) {
		return nil, fmt.Errorf("%w: %s", errNoReceipt, err.Error())
	} else if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, waitTime+nodepool.RequestTimeout)
	defer cancel()
	result, err := s.verifier.WithEVMEndpoint(s.client.evmEndpoint).VerifyReceiptContext(ctx, query, receipt)
	if err == nil && receipt.Detail == "" {
		slots.answerCount.Add(1)
	}
	if err == nil && result.Refusal != nil {
		err = s.dropClaimedRefusal(ctx, result)
	}
	return result, err
}

// startVerification answers a submit.OutputVerify. It needs the mutex.
func (s *Sender) startVerification(e *entry, node int, claim submit.Verdict) {
	if s.client == nil {
		s.machine.ApplyVerdict(e.submission.id, claim) // The transport has read the ledger's own blocks.
		return
	}
	claimed := e.claimed
	s.workers.Go(func() {
		verdict, proved, err := s.verifyClaim(e, node, claim, claimed)
		s.update(func() {
			if s.entries[e.submission.id] != e {
				return // Its delivery has ended, and another call may have started one with the same id.
			}
			if e.proved, e.problem = proved, err; verdict == submit.VerdictExecuted && err != nil {
				s.resolveEntry(e, nil, s.explainUnconfirmed(e, fmt.Errorf("a final block includes it, but no receipt proves its outcome: %s", err.Error())))
			}
			s.machine.ApplyVerdict(e.submission.id, verdict)
		})
	})
}

// verifyClaim checks what node has said of e, with the outcome claimed. It returns an error with VerdictUnproven, and with
// VerdictExecuted if the outcome is unknown. It reads only the constant fields of e.
func (s *Sender) verifyClaim(e *entry, node int, claim submit.Verdict, claimed *api.TransactionLookup) (submit.Verdict, *api.TransactionLookup, error) {
	if !e.needsReceipt && s.chainID.IsEVM() { // A receipt would wait for custody's next batch, and a node can always deny having one.
		return claim, claimed, nil
	}
	query := proof.NewQuery(s.chainID, &e.transaction)
	query.HandoverCount = e.handoverCount
	switch result, err := s.fetchReceipt(s.lifetime, node, query, api.PartFinal, receiptWaitTime); {
	case errors.Is(err, errNoReceipt) && (!e.needsReceipt || s.client.acceptsNodeWord()):
		return claim, claimed, nil
	case err != nil:
		return submit.VerdictUnproven, nil, err
	case result.Conflict != nil:
		return submit.VerdictFailed, nil, nil
	case result.Transaction == nil:
		return submit.VerdictUnproven, nil, errIncompleteReceipt
	case e.call == nil:
		return submit.VerdictExecuted, &api.TransactionLookup{Inclusion: &api.Inclusion{Height: result.Transaction.Header.Height}}, nil
	case !e.needsReceipt:
		return submit.VerdictUnproven, nil, errors.New("the node has called a final transaction refused") // Another has its outcome.
	default:
		outcome, err := s.proveOutcome(s.lifetime, node, query, result, claimed, func(settlement api.Settlement) {
			s.update(func() { e.publishSettlement(settlement) })
		})
		return submit.VerdictExecuted, outcome, err
	}
}

// proveOutcome returns the outcome of the transaction that result proves. It asks the nodes in turn, from the one at index on,
// for as long as one of them may yet supply the missing parts. That takes a batch, and so a threshold of the signers.
// With a nil reportDelay, it does not wait for payouts.
func (s *Sender) proveOutcome(
	ctx context.Context, index int, query proof.Query, result *proof.Result, claimed *api.TransactionLookup, reportDelay func(api.Settlement),
) (*api.TransactionLookup, error) {
	evidence := s.newEvidence(ctx, result, claimed, s.options.RequireReceipts)
	switch lacksReceipts, err := s.completeEvidence(ctx, index, query, evidence, reportDelay); {
	case err == nil:
		return evidence.BuildOutcome(), nil
	case lacksReceipts && s.client.acceptsNodeWord() && claimed != nil && claimed.Inclusion.Final:
		return claimed, nil
	default:
		return nil, err
	}
}

func (s *Sender) newEvidence(ctx context.Context, result *proof.Result, claimed *api.TransactionLookup, provesAll bool) *verify.Evidence {
	network := *s.verifier.Network()
	if verify.NeedsLaterCatalog(s.catalog.Get(), result.Transaction.Transaction) {
		_ = s.refreshCatalog(ctx, s.client) // Otherwise the outcome names the token by its id.
	}
	network.Catalog = *s.catalog.Get()
	return verify.NewEvidence(&network, result, claimed, provesAll)
}

// completeEvidence adds receipts to evidence until it needs none. With an error, lacksReceipts says that every node has denied having one.
func (s *Sender) completeEvidence(
	ctx context.Context, index int, query proof.Query, evidence *verify.Evidence, reportDelay func(api.Settlement),
) (lacksReceipts bool, _ error) {
	includesPayouts, startTime := reportDelay != nil, time.Now()
	exhaustedNodes, lacksReceipts := map[int]bool{}, true
	for need, found := evidence.FindNeed(includesPayouts); found; {
		query.OperationIndex = need.OperationIndex
		// A batch proves the outcomes of all earlier blocks, so those must not queue behind later ones. Payments have no such order.
		queueTime := time.Now()
		if need.Part == api.PartOutcome {
			queueTime = startTime
		}
		result, err := s.fetchQueuedReceipt(ctx, index, query, need.Part, receiptWaitTime, queueTime)
		if err == nil {
			evidence.Add(need.OperationIndex, result)
			previous := need
			if need, found = evidence.FindNeed(includesPayouts); need != previous {
				continue
			}
			if status, _ := s.client.caller.FetchStatus(ctx, index); nodepool.HasSeenTheft(status) {
				err = fmt.Errorf("%w: the exchange is frozen since a theft in block %d", errNoReceipt, status.Halt.Height)
			} else if includesPayouts {
				reportDelay(status.Settlement)
			}
		}
		if errors.Is(err, errNoReceipt) || errors.Is(err, proof.ErrInvalid) {
			exhaustedNodes[index], lacksReceipts = true, lacksReceipts && errors.Is(err, errNoReceipt)
		}
		if len(exhaustedNodes) == len(s.nodes) {
			return lacksReceipts, err
		}
		if !wait.Sleep(ctx, cmp.Or(nodepool.GetRetryAfter(err), s.options.PollInterval)) {
			return false, nodepool.GetContextError(ctx)
		}
		for index = (index + 1) % len(s.nodes); exhaustedNodes[index]; {
			index = (index + 1) % len(s.nodes)
		}
	}
	return false, nil
}
