# LEDGER-81: after a recovery with a clock ahead, nodes could not stop a later rollback

**Found** by a model that tested recoveries. `ledger recover --abandon-lost-blocks` ran with a clock 45 s ahead. After those 45 s, all replicas started from backups
taken within them. A final withdrawal was replaced although four nodes showed their heads (G8, L11; 3 of 3 runs, 0 of 2 with a correct clock).

**Cause.** The fix of LEDGER-17 distrusted the recovery's time only while it was in the future. Afterwards, the kept branch's blocks up to that time counted as abandoned.

**Fix.** A replica that runs before that time stores the fact in `accepted-losses.json`, and the others copy it. The first block after the recovery then remains the bound.

**Cost.** An abandoned header that is dated after that first block, and that `lost-heads.json` did not prove, can still stop the ledger once the time has passed. Another recovery ends that.

**A backup from before the first block** has no such record. So when a directory without a block after the recovery needs a new confirmation,
its loss becomes conditional: nodes can object during the 10 s before the first block. The cost is that after a reboot of all replicas before that block,
a node on the abandoned branch stops the ledger, and the operator repeats `--abandon-lost-blocks`.

**A watermark can confirm such a directory:** the ledger moved before its first block, and the former machine starts with the watermark that the manual says to delete.
That replaced a final block with one and with three replicas. Nothing on that machine tells it from a correct clock and an operator who abandoned exactly the shown blocks.
So the headers must differ. A leader that dates a block within a known loss's bound raises its branch number to the next multiple of 2^32, which the loss records.
The loss then does not cover that header. Both cases now stop with `lost-heads.json`. With correct clocks no header changes.

The cost is that a second recovery from a backup before the first records the same number. A node with the first one's blocks can then stop it before its first block,
and the operator repeats `--abandon-lost-blocks`. A ledger that runs from a directory without the record marks nothing; step 1 of a recovery forbids starting one.

A model that tested this fix found that it read `accepted-losses.json` before each block, so a leader with a hung file system kept leading.
The losses are now in memory (`TestBlockProductionDoesNotReadTheAcceptedLosses`).

**Tests.** `TestRecoveryWithAClockAheadAcceptsNoLaterLoss`, `TestBackupOfARecoveryWithAClockAheadAcceptsNoLaterLoss`, `TestNodeCanStopReplicasThatWereRestoredToARecoveryWithAClockAhead`
and `TestFormerMachineOfARecoveryWithAClockAheadAcceptsNoLaterLoss`.
