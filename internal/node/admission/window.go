package admission

import "github.com/kaldera-market/kaldera/ledger"

const (
	// initialWindowBytesPerSecond times the block interval is the first size of a Window.
	initialWindowBytesPerSecond = 256 << 10
	// windowBytesMax holds three blocks.
	windowBytesMax = 12 << 20
	// recoveryBlockCount is the number of blocks after an omission in which a Window grows slowly.
	recoveryBlockCount = 8
	// Slow growth takes up to one of spareShareCount parts of the room that the last block had left.
	spareShareCount = 32
	quoteWorkBytes  = 20
)

// Window bounds the bytes of one connection's orders that no block includes yet. A cancel waits behind the orders of its
// lane, so the Window shrinks while blocks omit them, as a congestion window does.
type Window struct {
	sizeBytes, initialBytes int
	// blockWorkBytes is the work of a block that is full of quotes.
	blockWorkBytes int
	// recoveryHeight is the block from which the last omission no longer counts.
	recoveryHeight uint64
}

// NewWindow returns the Window of a new connection.
func NewWindow(profile ledger.Profile) Window {
	initialBytes := int(initialWindowBytesPerSecond * profile.IntervalMs() / ledger.SecondMs)
	return Window{sizeBytes: initialBytes, initialBytes: initialBytes, blockWorkBytes: profile.BlockOperationsMax() * quoteWorkBytes}
}

// GetRoom returns the credit of a connection whose orders of pendingBytes wait for a block.
func (w *Window) GetRoom(pendingBytes int) int { return max(0, w.sizeBytes-pendingBytes) }

// RecordBlock follows the block at height, before which pendingBytes were waiting. omittedBytes of those were in the mempool in time,
// but are not in the block. fill is the result of MeasureFill, or 1 on a node that has just lagged.
func (w *Window) RecordBlock(height uint64, pendingBytes, omittedBytes int, fill float64) {
	if fill >= 0.5 { // Doubling would overshoot, which omissions would show only two doublings later.
		w.recoveryHeight = max(w.recoveryHeight, height+1)
	}
	switch isTested := 2*pendingBytes >= w.sizeBytes; {
	case omittedBytes > 0:
		// A window of one byte still admits one transaction at a time.
		used := min(w.sizeBytes, pendingBytes)
		w.sizeBytes, w.recoveryHeight = max(1, used-min(omittedBytes, used)/2), height+recoveryBlockCount
	case height < w.recoveryHeight && isTested:
		w.sizeBytes = min(windowBytesMax, w.sizeBytes+max(w.sizeBytes/8, orderBytes, int((1-fill)*float64(w.blockWorkBytes)/spareShareCount)))
	case height < w.recoveryHeight:
	case isTested:
		w.sizeBytes = min(windowBytesMax, max(w.initialBytes, 2*w.sizeBytes))
	default:
		w.sizeBytes = max(w.initialBytes, w.sizeBytes)
	}
}

// MeasureFill returns the larger part, at most 1, of the profile's bytes and operations that block uses, and its ledger.SumWeights.
func MeasureFill(block *ledger.Block, profile ledger.Profile) (fill float64, weight int) {
	var encoded []byte
	sizeBytes := 0
	for index := range block.Transactions {
		transaction := &block.Transactions[index].Transaction
		encoded, weight = transaction.AppendTo(encoded[:0]), weight+ledger.SumWeights(transaction.Operations)
		sizeBytes += max(len(encoded)+1+len(ledger.SignerBitmap{}), len(transaction.Operations)*profile.OperationBytesMin()) // As the producer counts.
	}
	return min(1, max(float64(weight)/float64(profile.BlockOperationsMax()), float64(sizeBytes)/float64(profile.BlockBytesMax()))), weight
}
