# NODE-66: a peer that catches up over a slow link gives a starting node an old start height (partly fixed)

- **Found by:** a model that tested the fix of NODE-62 on real processes.
- **How it shows:** A node without a ledger link started at ledger height 33. Its only route caught up on large blocks at 10 Mbit/s.
  The node reported `signing` and served balances from height 14 on, marked as stale (N3), in 3 of 3 runs. It did not without the bandwidth limit.
  The case of NODE-62, with blocks of 500 ms and no bandwidth limit, also failed in 2 of 3 runs under heavy processor load, presumably for the same cause.
- **Cause:** `hasCurrentRoute` accepts a height that has stood for half a block interval, and the peer needs longer for each block.
- **Fix:** The node also queries custody's account through up to four elected routes, every half interval. The reply now carries the ledger's height,
  and the signed head must reach the lowest reported one. A block dated after the start still suffices alone.
- **Rejected:** Requiring such a block keeps a signer with a wrong clock from signing. A longer idle time only moves the limit.
- **Cost:** Peer protocol version 4. An earlier peer gets and sends replies without the height, so the bug remains while a route runs c6e7c95 or earlier.
  The height cannot be verified. A false low one restores the earlier behaviour. If every route overstates it or fails, a node with a wrong clock
  waits for the deadline of 100 intervals.
- **Open:** Besides such routes, a clock that is slow by more than the peer's lag dates an old block after the start.
  `TestLaggingRouteDecidesNoStartHeightDespiteItsReleaseOrASlowClock` is the expected failure of both.
- **Tests:** `TestRouteThatCatchesUpSlowlyDecidesNoStartHeight` and `TestReplyHasTheHeightUnlessThePeerRefusesIt`. The tester's case passed 3 of 3 runs.
  Heartbeats were relayed in both directions between this version and c6e7c95, without a malformed message.
