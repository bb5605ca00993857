package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// headAgeMax is how old a header may be whose height or block interval a period relies on. A node could replay any older one.
const headAgeMax = 5 * time.Minute

const firstBlockPollInterval = 200 * time.Millisecond

// Period is how long an order, a grant or the dead-man switch lasts. Exactly one of its fields is set.
type Period struct {
	// Duration needs rules version 5.
	Duration time.Duration
	// BlockCount stands for that many block intervals. It costs a read, which waits for a current node.
	BlockCount uint32
}

// Expiry is the end of a Period, in the form that an operation signs. Exactly one of its fields is set.
type Expiry struct {
	Deadline protocol.Deadline
	// Height is the last block of the period, on a network before rules version 5.
	Height uint64
}

// NewSwitch returns the operation that cancels all orders at e.
func (e Expiry) NewSwitch() protocol.ScheduleCancelAll {
	if e.Height != 0 {
		return protocol.ScheduleCancelAll{Height: e.Height + 1}
	}
	return protocol.ScheduleCancelAll{Deadline: e.Deadline}
}

// ResolvePeriod returns the end of a period that starts now, for an operation that is passed to Execute. The result is a signed
// time, so no node can move it. If this machine's clock is wrong, the exchange's rejection names both times.
func (t *Trader) ResolvePeriod(ctx context.Context, period Period) (Expiry, error) {
	if (period.BlockCount == 0) == (period.Duration == 0) || (period.BlockCount == 0 && period.Duration < time.Millisecond) {
		return Expiry{}, fmt.Errorf("the period is %s and %d blocks, expected either at least 1ms or at least 1 block", period.Duration, period.BlockCount)
	}
	rulesErr := t.checkRulesVersion(ctx, protocol.DeadlineRulesVersion, "a period that is a time, instead of a number of blocks,")
	if rulesErr != nil && (period.BlockCount == 0 || !errors.Is(rulesErr, ErrOutdatedRules)) {
		return Expiry{}, rulesErr
	}
	durationMs := uint64(period.Duration.Milliseconds())
	if period.BlockCount == 0 {
		if err := t.checkExchange(ctx, nil); err != nil { // This keeps the newest header recent.
			return Expiry{}, err
		}
	} else {
		// A stale node may hold the transaction for many blocks, which the period would then lack.
		head, err := t.readCurrentHead(ctx)
		switch {
		case err != nil:
			return Expiry{}, err
		case head.Version() < ledger.Version2 || (rulesErr != nil && t.client.acceptsNodeWord()):
			return Expiry{Height: head.Height + uint64(period.BlockCount)}, nil
		case rulesErr != nil: // The header does not confirm the old rules, and a node that lied about them could choose the height.
			return Expiry{}, fmt.Errorf("%w: before rules version %d, a period in blocks needs a trusted node, which supplies the height; nothing was sent",
				ErrOutdatedRules, protocol.DeadlineRulesVersion)
		}
		durationMs = protocol.MulDivFloor(uint64(period.BlockCount), head.IntervalMs, 1)
	}
	return Expiry{Deadline: protocol.NewDeadline(t.sender.heads.GetTimeMs(time.Now()), durationMs)}, nil
}

func isRecent(head *ledger.Header) bool {
	return int64(head.TimestampMs) >= time.Now().Add(-headAgeMax).UnixMilli()
}

// GetCurrentHeight returns the newest signed height that a live and current node shows, and waits for up to a minute for such
// a node. A node cannot overstate it, but can understate it, so prefer a Period to a height that is computed from it.
// On an EVM chain it is the node's word.
func (t *Trader) GetCurrentHeight(ctx context.Context) (uint64, error) {
	head, err := t.readCurrentHead(ctx)
	return head.Height, err
}

// GetHeaderVersion returns the version of the newest signed header that a live and current node shows.
func (t *Trader) GetHeaderVersion(ctx context.Context) (uint8, error) {
	head, err := t.readCurrentHead(ctx)
	return head.Version(), err
}

// GetBlockIntervalMs returns the block interval of the newest signed header. Before header version 2, it is a node's statement.
// The second parameter has no effect. The market maker example of 0.5.0 passes it.
func (t *Trader) GetBlockIntervalMs(ctx context.Context, _ bool) (uint64, error) {
	head, err := t.readCurrentHead(ctx)
	if err == nil && head.IntervalMs == 0 {
		return t.network.BlockIntervalMs, nil
	}
	return head.IntervalMs, err
}

func (t *Trader) readCurrentHead(ctx context.Context) (ledger.Header, error) {
	head, err := t.waitForHead(ctx, func() (uint64, error) {
		current, err := t.readPreflight(ctx, preflightRequest{needsCurrent: true})
		if err != nil {
			return 0, err
		}
		return current.Height, t.checkStatus(current.getStatus(), false)
	})
	if err == nil && !t.client.acceptsNodeWord() && !isRecent(&head) {
		return ledger.Header{}, fmt.Errorf("the newest signed block is from %s, but this machine's clock shows %s; correct the clock, "+
			"or use a node that has newer blocks", api.FormatTimeMs(head.TimestampMs), api.FormatTimeMs(uint64(time.Now().UnixMilli())))
	}
	return head, err
}

// waitForHead returns getHead for the height that readHeight gets from a node. No node has a signed header before block 1, so it
// repeats readHeight until then, for at most traderRetryBudget. A response's header can be older than its body, so only a read
// that follows a height above 0 must have one.
func (t *Trader) waitForHead(ctx context.Context, readHeight func() (uint64, error)) (ledger.Header, error) {
	deadline, previousHeight := time.Now().Add(traderRetryBudget), uint64(0)
	for {
		height, err := readHeight()
		if err != nil {
			return ledger.Header{}, err
		}
		head, err := t.getHead(height)
		if err == nil || previousHeight > 0 || time.Now().After(deadline) {
			return head, err
		}
		if previousHeight = height; !wait.Sleep(ctx, firstBlockPollInterval) {
			return head, nodepool.GetContextError(ctx)
		}
	}
}

// getHead returns the newest signed header. If no node has sent one, trusted nodes supply claimedHeight.
func (t *Trader) getHead(claimedHeight uint64) (ledger.Header, error) {
	head, found := t.sender.heads.GetNewest()
	switch {
	case found:
		return head, nil
	case t.network.ChainID.IsEVM(): // No client can verify a header there, so periods count on the clock and the genesis.
		intervalMs := t.sender.verifier.Network().Profile.IntervalMs()
		return ledger.Header{Height: min(claimedHeight, saltHeightMin), TimestampMs: uint64(time.Now().UnixMilli()), IntervalMs: intervalMs}, nil
	case t.client.acceptsNodeWord():
		return ledger.Header{Height: min(claimedHeight, saltHeightMin)}, nil // A sum must not overflow to 0, which means no deadline.
	default:
		return head, fmt.Errorf("%w that shows a signed header of its head", ErrUnavailable)
	}
}

// CancelAllAfter is CancelAllAfterPeriod with a period in blocks. A blockCount of 0 turns the switch off.
func (t *Trader) CancelAllAfter(ctx context.Context, blockCount uint32) (*api.TransactionLookup, error) {
	return t.CancelAllAfterPeriod(ctx, Period{BlockCount: blockCount})
}

// CancelAllAfterPeriod sets the dead-man switch: unless it is set again, the exchange cancels all of the account's orders after
// period. The zero Period turns the switch off. The outcome names the account and the number of its open orders.
func (t *Trader) CancelAllAfterPeriod(ctx context.Context, period Period) (_ *api.TransactionLookup, err error) {
	ctx, registration := t.sender.registerOperation(ctx, protocol.ScheduleCancelAll{})
	defer registration.finish(&err)
	var expiry Expiry
	if period != (Period{}) {
		if expiry, err = t.ResolvePeriod(ctx, period); err != nil {
			return nil, err
		}
	}
	defer t.endPreflightReuse()
	return t.executeOperations(ctx, sendOptions{registration: registration}, expiry.NewSwitch())
}
