package admission

import "github.com/kaldera-market/kaldera/ledger"

const (
	// initialWindowBytesPerSecond times the block interval is the first size of a Window.
	initialWindowBytesPerSecond = 256 << 10
	// windowBytesMax holds three blocks.
	windowBytesMax = 12 << 20
)

// Window bounds the bytes of one connection's orders that no block includes yet. A cancel waits behind the orders of its
// lane, so the Window shrinks while blocks omit them, as a congestion window does.
type Window struct {
	sizeBytes int
	// hasShrunk ends the doubling.
	hasShrunk bool
}

// NewWindow returns the Window of a new connection.
func NewWindow(profile ledger.Profile) Window {
	return Window{sizeBytes: int(initialWindowBytesPerSecond * profile.IntervalMs() / ledger.SecondMs)}
}

// GetRoom returns the credit of a connection whose orders of pendingBytes wait for a block.
func (w *Window) GetRoom(pendingBytes int) int { return max(0, w.sizeBytes-pendingBytes) }

// RecordBlock follows a block before which pendingBytes were waiting. omittedBytes of those were in the mempool in time,
// but are not in the block.
func (w *Window) RecordBlock(pendingBytes, omittedBytes int) {
	switch {
	case omittedBytes > 0:
		// A window of one byte still admits one transaction at a time.
		used := min(w.sizeBytes, pendingBytes)
		w.sizeBytes, w.hasShrunk = max(1, used-min(omittedBytes, used)/2), true
	case 2*pendingBytes < w.sizeBytes: // The connection has not tested this size.
	case w.hasShrunk:
		w.sizeBytes = min(windowBytesMax, w.sizeBytes+max(w.sizeBytes/8, orderBytes))
	default:
		w.sizeBytes = min(windowBytesMax, 2*w.sizeBytes)
	}
}
