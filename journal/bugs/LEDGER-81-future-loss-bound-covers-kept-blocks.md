# LEDGER-81: after a recovery with a clock ahead, nodes could not stop a later rollback

**Found** by a model that tested recoveries. `ledger recover --abandon-lost-blocks` ran with a clock 45 s ahead. After those 45 s, all replicas started from backups
taken within them. A final withdrawal was replaced although four nodes showed their heads (G8, L11; 3 of 3 runs, 0 of 2 with a correct clock).

**Cause.** The fix of LEDGER-17 distrusted the recovery's time only while it was in the future. Afterwards, the kept branch's blocks up to that time counted as abandoned.

**Fix.** A replica that runs before that time stores the fact in `accepted-losses.json`, and the others copy it. The first block after the recovery then remains the bound.

**Cost.** An abandoned header that is dated after that first block, and that `lost-heads.json` did not prove, can still stop the ledger once the time has passed. Another recovery ends that.

**A backup from before the first block** has no such record. So when a directory without a block after the recovery needs a new confirmation,
its loss becomes conditional: nodes can object during the 10 s before the first block. The cost is that after a reboot of all replicas before that block,
a node on the abandoned branch stops the ledger, and the operator repeats `--abandon-lost-blocks`.

**Still open** where a watermark confirms such a directory: the ledger moved before its first block, and the former machine starts with the watermark that the manual says to delete.
By reading, a confirmed replica that stopped before that block also passes its unconditional record to restored ones.

Once the recovery's date has passed, no rule at the start can fix that. In a second history the clock was correct, and the operator abandoned exactly the shown blocks.
The directory, the watermark, the time and the headers are equal in both, but one must stop and the other must not. Only the kept branch's headers could differ.
They have no free field, and dating them after the recovery would stop the ledger's time for as long as the clock was ahead.

**Tests.** `TestRecoveryWithAClockAheadAcceptsNoLaterLoss`, `TestBackupOfARecoveryWithAClockAheadAcceptsNoLaterLoss` and `TestNodeCanStopReplicasThatWereRestoredToARecoveryWithAClockAhead`.
`TestExpectedFailureFormerMachineOfARecoveryWithAClockAheadAcceptsNoLaterLoss` shows the open case.
