# NODE-62: a live peer without a ledger link gave a starting node an old start height

- **Found by:** a model that read the code; another reproduced it on real processes.
- **How it showed:** A node without a ledger link started at ledger height 58, beside peers that had lost theirs 20 s before. It reported `signing` and served
  balances from height 18 on, marked as stale (N3).
- **Cause:** The fix of NODE-24 took a live peer for a current one. A node stays live while it is cut off, and while it catches up afterwards.
- **Fix:** Besides a live route, the node needs a block dated between its start and the present. So that a wrong clock cannot stop it, it also
  accepts a signed height that has risen and then stood for half a block interval, or has risen for 100 intervals.
  That second rule alone made `TestRelayedNodeSignsAndHeartbeatsThroughItsPeer` miss a payout.
- **Cost:** A node without a ledger link signs only from the first block after its start. With a wrong clock it signs up to 1.5 intervals later than before.
- **Tests:** `TestLiveRouteThatIsCutOffOrCatchingUpDecidesNoStartHeight` and `TestRouteThatIsNeverIdleDecidesTheStartHeightAfterADeadline`.

NODE-66 covers a peer whose catching up pauses for half an interval.
