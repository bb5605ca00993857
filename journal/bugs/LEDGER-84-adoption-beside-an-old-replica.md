# LEDGER-84: a move that adoption confirmed left no trace on a replica of c6e7c95

**Found** by reading, as a limit of LEDGER-60, and reproduced by the model that fixed the ledger's bugs. One upgraded replica moved while the other rebooted,
and the old one stopped before the next entry. The steps of LEDGER-60 then replaced a final block (2 of 2 runs on real processes, 0 of 2 with three upgraded replicas).

**Cause.** The old replica's answer counted toward the majority that must store a new incarnation, although it stores none.

**Fix.** Only an answer that contains the announced incarnation counts. Without such a majority, the replica needs a new barrier.

**Cost.** If an upgraded majority reboots during an upgrade, the ledger waits until the rest is upgraded, or for `ledger recover`. A new ledger cannot start with such a mix of releases either.
Rolling upgrades from c6e7c95 needed no operator: three replicas with one down, and three or five with a reboot of each.

**Tests.** `TestAdoptionNeedsAMajorityThatStoresTheNewIncarnation`. `TestExpectedFailureRebootedMajorityJoinsBesideAnOlderRelease` shows the cost, as a case of KNOWN-21.
On real processes at 5e2efed, the moved and the rebooted replica wait beside one of c6e7c95, and name it as the reason.
