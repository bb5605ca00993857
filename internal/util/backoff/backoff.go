package backoff

// ComputeNext returns the delay that follows previous: initial after a delay of 0, and then twice the
// previous delay, up to limit.
func ComputeNext[T ~int64 | ~uint64](previous, initial, limit T) T {
	return min(max(2*previous, initial), limit)
}
