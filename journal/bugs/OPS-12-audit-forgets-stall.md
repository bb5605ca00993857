# OPS-12: the audit forgot a stall once it had ended

**Found by** a model that tested the operators' tools. **Promises:** O8, O9.

**How it showed.** Custody paid nothing for 130 blocks without a cause. The audit failed during the stall and passed after it.

**Cause.** Only unpaid payouts were judged, and only against the last 100 blocks.

**Fix.** `hasStalled` judges the whole wait of every payout, paid or not.

**Cost.** A chain with such a stall in its past now fails every audit, unless `--outage` declares it. One existing test's chain has such stalls, and now expects them.

**Test.** `TestStallIsStillReportedAfterThePayment` failed before the fix.
