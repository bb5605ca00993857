package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/api"
)

// lateFailuresMax bounds the failures that a Trader keeps for WaitAllFinal.
const lateFailuresMax = 10_000

var (
	// ErrExecutedAfterRejection is what WaitAllFinal reports for a transaction that a fork executed after its provisional rejection.
	ErrExecutedAfterRejection = errors.New("it executed after a fork, although its call had returned a provisional rejection")
	// ErrResultChanged is what WaitAllFinal reports if a fork has changed another status, fill or amount that a call had returned.
	// Unless it comes with a *RefusedError or a *RejectedError, the operation has executed, so do not repeat it.
	ErrResultChanged = errors.New("its result has changed")
)

// operationResult is a copy of what an api.OperationOutcome presents as settled. No height is part of it.
type operationResult struct {
	isApplied bool
	// filled is empty without an order. closedStatus is empty unless the operation itself has closed that order.
	filled, closedStatus string
	// cancelledCount is -1 unless the operation cancels an account's orders.
	cancelledCount int
	// quotes has no Reason.
	quotes        []api.QuoteOutcome
	swapAmounts   [3]string
	depositStatus string
}

func listResults(outcome *api.TransactionLookup) []operationResult {
	if outcome == nil {
		return nil
	}
	results := make([]operationResult, len(outcome.Operations))
	for index := range results {
		operation, result := &outcome.Operations[index], &results[index]
		result.isApplied, result.cancelledCount, result.quotes = operation.Status != api.OperationRejected, -1, slices.Clone(operation.Quotes)
		for quoteIndex := range result.quotes {
			result.quotes[quoteIndex].Reason = nil
		}
		if order := operation.Order; order != nil {
			if result.filled = order.Filled; order.Status != api.OrderOpen && (order.Closed == nil || order.Closed.TransactionID == outcome.ID) {
				result.closedStatus = order.Status
			}
		}
		if operation.OrderCount != nil && operation.Kind != api.KindScheduleCancelAll {
			result.cancelledCount = *operation.OrderCount
		}
		if swap := operation.Swap; swap != nil {
			result.swapAmounts = [3]string{swap.Spent, swap.Received, swap.Remainder}
		}
		if operation.Deposit != nil {
			result.depositStatus = operation.Deposit.Status
		}
	}
	return results
}

// describeChange returns how final contradicts r, or "". An order that r left open may have traded or closed since.
func (r *operationResult) describeChange(final *operationResult) string {
	hasOrders := r.filled != "" && final.filled != ""
	switch {
	case hasOrders && r.closedStatus != "" && (final.closedStatus != r.closedStatus || final.filled != r.filled):
		return fmt.Sprintf("its order was %s with %s filled, but has ended otherwise, with %s filled", r.closedStatus, r.filled, final.filled)
	case hasOrders && isAmountBelow(final.filled, r.filled):
		return fmt.Sprintf("its order had %s filled, but has %s", r.filled, final.filled)
	case min(r.cancelledCount, final.cancelledCount) >= 0 && r.cancelledCount != final.cancelledCount:
		return fmt.Sprintf("it had cancelled %d orders, but has cancelled %d", r.cancelledCount, final.cancelledCount)
	case !slices.Equal(r.quotes, final.quotes):
		return "a quote has another status, id or fill"
	case r.swapAmounts != final.swapAmounts:
		return fmt.Sprintf("the swap had received %s for %s, but has received %s for %s", r.swapAmounts[1], r.swapAmounts[0], final.swapAmounts[1], final.swapAmounts[0])
	case r.depositStatus != final.depositStatus:
		return fmt.Sprintf("the deposit was %s, but is %s", r.depositStatus, final.depositStatus)
	default:
		return ""
	}
}

func isAmountBelow(amountText, limitText string) bool {
	// Both have the decimals of one token, and no leading zeros.
	return cmp.Or(cmp.Compare(len(amountText), len(limitText)), cmp.Compare(amountText, limitText)) < 0
}

// compareResults returns nil if each operation has ended as c has reported. final is empty if the transaction can never execute.
func (c *traderCall) compareResults(final []operationResult) (err error) {
	for index := range c.returnedResults {
		returned := &c.returnedResults[index]
		switch {
		case index >= len(final) && !returned.isApplied:
		case index >= len(final) || (returned.isApplied && !final[index].isApplied):
			err = fmt.Errorf("%w: a fork has undone operation %d", ErrResultChanged, index)
		case final[index].isApplied && !returned.isApplied && c.hasReturnedError:
			return fmt.Errorf("operation %d: %w", index, ErrExecutedAfterRejection)
		default:
			if change := returned.describeChange(&final[index]); change != "" && err == nil {
				err = fmt.Errorf("operation %d: %w: %s", index, ErrResultChanged, change)
			}
		}
	}
	return err
}

// recordLateFailure notes if the resolved entry e has not ended as its call had reported.
func (s *Sender) recordLateFailure(e *entry) {
	if !e.call.hasReturnedEarly {
		return
	}
	final, err := s.evaluateCall(e, ConfirmFinal)
	if !errors.As(err, new(*UnconfirmedError)) {
		if changeErr := e.call.compareResults(listResults(final)); changeErr != nil {
			err = errors.Join(changeErr, err)
		} else if e.call.hasReturnedError {
			err = nil
		}
	}
	switch {
	case err == nil:
	case len(s.lateFailures) < lateFailuresMax:
		s.lateFailures = append(s.lateFailures, fmt.Errorf("transaction %s did not end as its call reported: %w", e.submission.id, err))
	case len(s.lateFailures) == lateFailuresMax:
		s.lateFailures = append(s.lateFailures, fmt.Errorf("more than %d transactions failed; the others are not listed", lateFailuresMax))
	}
}
