# NODE-183: a signer without a ledger link starts late while timestamps repeat (open)

- **Found by:** a model that tested the fix of NODE-82 on real processes. It also shows at b2e4ccc, and not at c6e7c95.
- **How it showed:** With blocks of 1 s and a ledger whose clock had stepped back by 10 minutes, restarted signers without a ledger link stayed `syncing` at the head. Blocks of 3 s are not affected.
- **Cause:** By reading, equal timestamps leave the interval's estimate at 3 s. The node waits for half of that without a new head, or for its deadline of 100 intervals.
- **Fix:** None was tried. The arrival times cannot replace the estimate, because a route that catches up would shorten them.
- **Test:** `TestNodeWithATooLongIntervalEstimateSignsWithinAMinute`, an expected failure.
