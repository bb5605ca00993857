package admission

import "github.com/kaldera-market/kaldera/ledger"

const (
	// initialWindowBytesPerSecond times the block interval is the first size of a Window.
	initialWindowBytesPerSecond = 256 << 10
	// windowBytesMax holds three blocks.
	windowBytesMax = 12 << 20
	// recoveryBlockCount is the number of blocks after an omission in which a Window grows slowly.
	recoveryBlockCount = 8
)

// Window bounds the bytes of one connection's orders that no block includes yet. A cancel waits behind the orders of its
// lane, so the Window shrinks while blocks omit them, as a congestion window does.
type Window struct {
	sizeBytes, initialBytes int
	// recoveryHeight is the block from which the last omission no longer counts.
	recoveryHeight uint64
}

// NewWindow returns the Window of a new connection.
func NewWindow(profile ledger.Profile) Window {
	initialBytes := int(initialWindowBytesPerSecond * profile.IntervalMs() / ledger.SecondMs)
	return Window{sizeBytes: initialBytes, initialBytes: initialBytes}
}

// GetRoom returns the credit of a connection whose orders of pendingBytes wait for a block.
func (w *Window) GetRoom(pendingBytes int) int { return max(0, w.sizeBytes-pendingBytes) }

// ExtendRecovery keeps the growth slow in the block at height. Doubling would overshoot the capacity of a node that has just lagged,
// or that of the blocks once IsHalfFull. The omissions would show that only two doublings later.
func (w *Window) ExtendRecovery(height uint64) { w.recoveryHeight = max(w.recoveryHeight, height+1) }

// RecordBlock follows the block at height, before which pendingBytes were waiting. omittedBytes of those were in the mempool in time,
// but are not in the block.
func (w *Window) RecordBlock(height uint64, pendingBytes, omittedBytes int) {
	switch isTested := 2*pendingBytes >= w.sizeBytes; {
	case omittedBytes > 0:
		// A window of one byte still admits one transaction at a time.
		used := min(w.sizeBytes, pendingBytes)
		w.sizeBytes, w.recoveryHeight = max(1, used-min(omittedBytes, used)/2), height+recoveryBlockCount
	case height < w.recoveryHeight && isTested:
		w.sizeBytes = min(windowBytesMax, w.sizeBytes+max(w.sizeBytes/8, orderBytes))
	case height < w.recoveryHeight:
	case isTested:
		w.sizeBytes = min(windowBytesMax, max(w.initialBytes, 2*w.sizeBytes))
	default:
		w.sizeBytes = max(w.initialBytes, w.sizeBytes)
	}
}

// IsHalfFull reports whether block uses half of the profile's bytes or operations.
func IsHalfFull(block *ledger.Block, profile ledger.Profile) bool {
	weight, sizeBytes := 0, 0
	for index := range block.Transactions {
		operations := block.Transactions[index].Operations
		weight += ledger.SumWeights(operations)
		for operationIndex := range operations {
			sizeBytes += max(len(operations[operationIndex].Data), profile.OperationBytesMin())
		}
	}
	return 2*weight >= profile.BlockOperationsMax() || 2*sizeBytes >= profile.BlockBytesMax()
}
