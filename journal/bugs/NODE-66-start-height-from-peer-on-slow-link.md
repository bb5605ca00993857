# NODE-66: a peer that catches up over a slow link gives a starting node an old start height

- **Found by:** a model that tested the fix of NODE-62 on real processes.
- **How it shows:** A node without a ledger link started at ledger height 33. Its only route caught up on large blocks at 10 Mbit/s.
  The node reported `signing` and served balances from height 14 on, marked as stale (N3), in 3 of 3 runs. It did not without the bandwidth limit.
  The case of NODE-62, with blocks of 500 ms and no bandwidth limit, also failed in 2 of 3 runs under heavy processor load, presumably for the same cause.
- **Cause:** `hasCurrentRoute` accepts a height that has stood for half a block interval, and the peer needs longer for each block.
- **Fix:** The node also queries custody's account through up to four elected routes, every half interval. The reply now carries the ledger's height,
  and the signed head must reach the lowest reported one. That also applies beside a block dated after the start, which a slow clock makes of an old one.
- **Rejected:** Requiring such a block keeps a signer with a wrong clock from signing. A longer idle time only moves the limit.
- **Cost:** Peer protocol version 4, and one round trip before signing. The height cannot be verified, and a false low one restores the earlier behaviour.
  A node waits for the deadline of 100 intervals if every route overstates it or fails.
- **Second fix:** A route of c6e7c95 or earlier reports no height, so the node relied on its clock, and a slow one made it live too early. But such a route relays
  the ledger's refusal codes. The node now submits 8 unsigned transactions with a false anchor and consecutive expiry heights, and the last `expired` one gives the height.
- **Its cost:** A second round trip through such a route, every half interval until the node is live. The ledger counts the refusals.
- **Its test:** `TestLaggingRouteDecidesNoStartHeightDespiteItsReleaseOrASlowClock`, in which two cases fail without it. On real processes, a node without a ledger link
  was live after 1.0 to 1.2 s among peers of c6e7c95 (6 starts), and after 4 s among peers of 4d932fe (3 starts). The slow clock and link were not run on real processes.
- **Tests:** `TestRouteThatCatchesUpSlowlyDecidesNoStartHeight` and `TestReplyHasTheHeightUnlessThePeerRefusesIt`. The tester's case passed 3 of 3 runs.
  Heartbeats were relayed in both directions between this version and c6e7c95, without a malformed message.
