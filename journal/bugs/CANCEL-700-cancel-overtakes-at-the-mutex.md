# CANCEL-700: a Go cancel-all succeeded, and orders that had been called before it stayed open

**Found by:** A model that traced [one run](../review-calls.md) in which 98 orders stayed open. The cause is older than the fixes that it tested.

**How it showed:** A program got 700 orders and then a cancel-all, and was paused for 200 ms meanwhile, as on a starved machine. It started each call only after the previous one had entered its method.
In 9 of 30 rounds, between 1 and 376 orders rested after the cancel had succeeded, on the stream and over HTTP.

**Cause:** A call took its position among the others under the `Sender`'s mutex. A Go mutex is not fair: the running goroutine of the cancel got it ahead of the orders that waited for it, which then counted as later calls.

**Fix:** A call first pushes itself on a lock-free stack. Whoever holds the mutex next numbers all calls on it in that order. The same 30 rounds then left no order open, twice.

**What remains:** Goroutines that a program starts at almost the same time have no order. Without the wait for each method's start, the Go scheduler often began the cancel before hundreds of orders, and the garbage collector held up to 107 more at their first allocations (at most 2 with `GOGC=off`).
Either cause can explain the 98 orders. `docs/go-client.md` now says when a call counts as earlier.

**Cost:** One compare-and-swap and one small allocation for each call.

**Test:** `TestCallKeepsItsPositionWhileItWaitsForTheMutex`.
