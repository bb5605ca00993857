# NODE-183: a signer without a ledger link starts late while timestamps repeat (partly fixed)

- **Found by:** a model that tested the fix of NODE-82 on real processes. It also shows at b2e4ccc, and not at c6e7c95.
- **How it showed:** With blocks of 1 s and a ledger whose clock had stepped back by 10 minutes, restarted signers without a ledger link stayed `syncing` at the head. Blocks of 3 s are not affected.
- **Cause:** By reading, equal timestamps leave the interval's estimate at 3 s. The node waits for half of that without a new head, or for its deadline of 100 intervals.
- **Fix:** Once seven blocks in a row repeat a timestamp, and the node has reached the height that an elected route reports for the ledger, 50 ms without a new head suffice.
  In the tester's script the signers then sign, and the withdrawal is paid (one run; 3 of 3 failed before).
- **Cost:** While timestamps repeat, an elected route that reports too low a height can start the node during a catch-up of over 50 ms a block, instead of over 1.5 s.
- **Open:** Without a reported height, only the idle time excludes a route that catches up. The arrival times cannot replace the estimate, because such a route would shorten them.
- **Tests:** `TestNodeSignsAtTheReportedHeightWhileTimestampsRepeat`. `TestNodeWithATooLongIntervalEstimateSignsWithinAMinute` is the expected failure.
