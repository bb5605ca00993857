# KNOWN-4: restored and rebooted replicas replaced final blocks

**Found** in the journal: six blocks were signed twice before the nodes' headers stopped the leaders.

**Cause.** The first block followed the election at once, and nodes show their headers only after some seconds without a block.

**Fix.** A confirmation that relies on disks alone is noted in the watermark until the next block. A new leader that finds that note on any replica waits 10 s before a timed block. One node can then stop it.

**Cost.** 10 s without blocks after a majority has rebooted, after `ledger recover`, and at the first start of several replicas.

**Tests.** `TestLeaderWaitsForHeadsOnlyAfterAMajorityHasRebooted` and `TestNodesCanStopARecoveredLedgerOnlyUntilTheLossIsAccepted`. On real processes, `known4_surviving_signer.py` passes, and fails without
its signer. `known4_majority_rollback.py` has no node and stays an expected failure. Its wait grew from 15 to 60 s, because the new 10 s could hide the replacement.

**Other options.** The bug remains if no node reaches the ledger in that time: restored disks equal an honest earlier state. Requiring a node's answer would keep a ledger without running nodes from resuming after a power loss.
