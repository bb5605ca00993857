# NODE-821: a gateway keeps the queue of a slow link above its timeout (open)

**Found by:** A model that [tested the pacer's fixes](../review-restarts-in-a-stall-and-jitter.md#pacing). None of them caused it.

**How it showed:** In `fast`, one gateway got 2,000 calls a second, and a proxy passed 170 kB a second toward the ledger. After the proxy had also stopped for 6 s, 137 cancels failed,
and the gateway did not recover in that run. That proxy has an unbounded queue and delivers the requests of closed connections. When it discarded them, no cancel failed.
A real shaped link was not tried.

**Cause:** A batch times out after 5 s, and the pacer changes its rate only with an answer. So once the queue exceeds 5 s, the gateway repeats its whole window after each timeout,
and the ledger client sends each repetition to up to four replicas. If that exceeds the link's capacity, the queue never gets shorter.

**Fix:** None was attempted, because it was found too late for a change of the pacer to get an independent test. A timeout could shrink the window, but must not slow the catch-up after an election.

**Test:** `TestExpectedFailureTimeoutsLowerThePacedRate` shows the cause: twelve timeouts in a row leave the rate unchanged.

**Failed attempt at a test:** A simulated link with a fifth of the offered capacity, three hedged copies and a stop of 6 s still delayed cancels by over 5 s half a minute later, but only in 42 of 48 runs.
With a quarter of the capacity or more, it had recovered by then in one run each. The order of concurrent batches decides, so it cannot be an expected failure.
