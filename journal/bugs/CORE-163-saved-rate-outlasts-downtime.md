# CORE-163: a saved cross rate outlasts a downtime while no quorum reports rates

- **Found by:** the model that fixed [CORE-162](CORE-162-returning-signer-resumes-old-rate.md), on a controller with a stepped ledger. It is the rest of that bug, and was not run on real processes.
- **How it shows:** Under rules version 3, a signer restarts with its current file after a rate has changed. It keeps the old rate until it has applied blocks in which a quorum reports the new one.
  Signers of an earlier release report none, and a snapshot can skip the last report of one that has stopped since. If the quorum needs the returned signer, an idle price cannot rise (G5).
- **Not built:** Checking a current file against the reference prices after each downtime. That check discards a correct rate while an unsampled quote holds a price, as in CORE-85 and CORE-140,
  and would then apply to plain restarts.
- **Test:** `TestSavedCrossRateIsExpectedToOutlastADowntimeIfNoQuorumSendsCrossRates` is the expected failure. Under rules version 4 the state has every signer's rates.
