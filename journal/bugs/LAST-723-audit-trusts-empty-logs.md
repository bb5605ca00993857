# LAST-723: the audit trusts empty receipts and logs

**Found** by a model that tested LAG-700's fix. Through a proxy that returned empty receipts and logs for a block that has logs, the audit reported false violations of P3 and P4 in both runs. No real endpoint was seen to answer so.

**Cause,** by reading: LAG-700's fix removed the check that a block with a non-empty bloom filter has logs.

**State.** Open, with no attempt at a fix and no test.
