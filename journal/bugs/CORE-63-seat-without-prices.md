# CORE-63: a seat through relayed heartbeats made the price stale

- **Found by:** a model that tested the fix of [CORE-33](CORE-33-filler-excludes-candidate.md), cd3106a.
- **How it showed:** A filler excluded the heartbeats of a candidate with a third of the weight. The price was stale for about one block at the rotation (G5),
  so the audit reported P1 as UNCERTAIN, in 4 of 5 runs.
- **Cause:** A relayed heartbeat had no prices. The seat raised the price quorum before the ledger included the new signer's first feed.
- **Fix:** cd3106a is reverted, so CORE-33 is open again.
- **Test:** `TestCandidateWhoseTransactionsAreExcludedNeverMakesThePriceStale`, which fails at cd3106a.
