# NODE-62: a live peer without a ledger link gave a starting node an old start height

- **Found by:** a model that read the code; another reproduced it on real processes.
- **How it showed:** A node without a ledger link started at ledger height 58, beside peers that had lost theirs 20 s before. It reported `signing` and served
  balances from height 18 on, marked as stale (N3).
- **Cause:** The fix of NODE-24 took a live peer for a current one. A node stays live while it is cut off, and while it catches up afterwards.
- **Fix:** Once a route is live, the signed height must rise, and then stand for half a block interval, or rise for 100 intervals.
  Comparing a block's timestamp with the clock would keep a node whose clock is ahead from signing.
- **Cost:** A node without a ledger link signs up to 1.5 intervals later, and not before the ledger's next block.
- **Tests:** `TestLiveRouteThatIsCutOffOrCatchingUpDecidesNoStartHeight` and `TestRouteThatIsNeverIdleDecidesTheStartHeightAfterADeadline`.

A peer whose catching up pauses for half an interval still looks current. That was not reproduced.
