# NODE-66: a peer that catches up over a slow link gives a starting node an old start height (partly fixed)

- **Found by:** a model that tested the fix of NODE-62 on real processes.
- **How it shows:** A node without a ledger link started at ledger height 33. Its only route caught up on large blocks at 10 Mbit/s.
  The node reported `signing` and served balances from height 14 on, marked as stale (N3), in 3 of 3 runs. It did not without the bandwidth limit.
  The case of NODE-62, with blocks of 500 ms and no bandwidth limit, also failed in 2 of 3 runs under heavy processor load, presumably for the same cause.
- **Cause:** `hasCurrentRoute` accepts a height that has stood for half a block interval, and the peer needs longer for each block.
- **Fix:** The node also queries custody's account through up to four elected routes, every half interval. The reply now carries the ledger's height,
  and the signed head must reach the lowest reported one. That also applies beside a block dated after the start, which a slow clock makes of an old one.
  If the replies lack the height, such a block is required.
- **Rejected:** Requiring such a block keeps a signer with a wrong clock from signing. A longer idle time only moves the limit.
- **Cost:** Peer protocol version 4, and one round trip before signing. The height cannot be verified, and a false low one restores the earlier behaviour.
  A node waits for the deadline of 100 intervals if every route overstates it or fails, or if all run c6e7c95 or earlier and its clock is wrong.
- **Open:** Such an earlier route together with a clock that is slow by about its lag. The node then has no evidence of the present: that route's messages are the same as
  those of a current one at the earlier time. One case of `TestLaggingRouteDecidesNoStartHeightDespiteItsReleaseOrASlowClock` is that expected failure.
  Its other cases show each condition alone, which was not run on real processes.
- **Tests:** `TestRouteThatCatchesUpSlowlyDecidesNoStartHeight` and `TestReplyHasTheHeightUnlessThePeerRefusesIt`. The tester's case passed 3 of 3 runs.
  Heartbeats were relayed in both directions between this version and c6e7c95, without a malformed message.
