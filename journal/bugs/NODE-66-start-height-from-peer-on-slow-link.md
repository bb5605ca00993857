# NODE-66: a peer that catches up over a slow link gives a starting node an old start height (open)

- **Found by:** a model that tested the fix of NODE-62 on real processes.
- **How it shows:** A node without a ledger link started at ledger height 33. Its only route caught up on large blocks at 10 Mbit/s.
  The node reported `signing` and served balances from height 14 on, marked as stale (N3), in 3 of 3 runs. It did not without the bandwidth limit.
  The case of NODE-62, with blocks of 500 ms and no bandwidth limit, also failed in 2 of 3 runs under heavy processor load, presumably for the same cause.
- **Cause:** `hasCurrentRoute` accepts a height that has stood for half a block interval, and the peer needs longer for each block.
- **No fix yet:** By heights alone, such a peer resembles a current one. Two changes were considered, and neither was built:
  - Requiring a block dated after the start keeps a healthy signer whose clock is fast from signing, for as long as the clock is ahead.
  - A longer idle time only moves the limit, and a current peer never satisfies one above the block interval.
- **Left to try:** A peer could report the head that its ledger endpoint has announced, before it has the blocks.
- **Test:** `TestRouteThatCatchesUpSlowlyDecidesNoStartHeight`, an expected failure.
