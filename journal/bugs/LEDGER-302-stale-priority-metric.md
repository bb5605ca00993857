# LEDGER-302: `kaldera_custody_priority` kept its value from the node's start

**Found by:** A model that tested the fixes of 699c950e. The change to [one custody account](../ledger-custody-succession.md) caused it, and no release has it.

**How it showed:** 75 s after the ledger had restarted with another `--witness`, the metric was still 1, so its alert could not report an exchange that had lost its priority.

**Cause:** The node read the priority once, which sufficed while the ledger's genesis fixed it.

**Fix:** The node reads it again every 30 s.

**Tests:** `TestPriorityMetricFollowsTheCustodyAccountOfTheLedger`.
