# CORE-163: a saved cross rate outlasts a downtime while no quorum reports rates

- **Found by:** the model that fixed [CORE-162](CORE-162-returning-signer-resumes-old-rate.md), on a controller with a stepped ledger. It is the rest of that bug, and was not run on real processes.
- **How it shows:** Under rules version 3, a signer restarts with its current file after a rate has changed. It keeps the old rate until it has applied blocks in which a quorum reports the new one.
  Signers of an earlier release report none, and a snapshot can skip the last report of one that has stopped since. If the quorum needs the returned signer, an idle price cannot rise (G5).
- **Test:** `TestSavedCrossRateIsExpectedToOutlastADowntimeIfNoQuorumSendsCrossRates` is the expected failure. Under rules version 4 the state has every signer's rates.

## Failed attempts

Both were built on bbda1676's controller and run on a stepped ledger. Neither was kept, because each makes a plain restart lose a correct rate.

1. **Immediate check.** If a quorum reported over a heartbeat interval after the node's last report, the first report applies CORE-162's `checkOutdatedRates` to a current file too.
   The expected failure then ends at the right rate. The other 35 tests of rates, reports and prices pass unchanged, among them those of CORE-85 and CORE-140,
   and so do the property tests with `-price-seeds 100` (400 cases). But outside `missed_rate_test.go` the quorum needs the restarted signer, so those tests cannot reach the new check.
2. **Deferred check.** The same check waits until the window is full, the reference prices have been constant for 41 blocks, and a quorum has reported in that time.
   The signer adopts the changed rate 41 to 50 blocks after its return, so the expected failure, which allows 21, still shows the bug. The other tests were not run on it.

A temporary test restarted a minority signer with a **correct** rate, 1,000, while the quorum sent no rates. An ask at 700 or a bid at 1,050 stood from 15, 30, 45 or 60 blocks before the restart
until 0, 10 or 30 blocks after it, or stood that long and left 10, 20 or 30 blocks before it. The table counts the cases with a wrong rate 130 blocks after the restart.

| Controller | Snapshot of the head | 60 replayed blocks | Wrong rates |
|---|---|---|---|
| Unchanged | 0 of 48 | 0 of 48 | |
| Immediate check | 30 of 48 | 15 of 48 | 700 to 1,047 |
| Deferred check | 1 of 48 | 3 of 48 | 700 |

A reference price that has not yet returned from a quote looks like a changed rate, and the check makes it permanent. A rate that is too low keeps an idle price from rising, as this bug does,
but needs only one quote and a restart. When the quorum sent its rates, the unchanged controller and the immediate check had 0 wrong rates in 96 cases.
