# LEDGER-81: after a recovery with a clock ahead, nodes could not stop a later rollback

**Found** by a model that tested recoveries. `ledger recover --abandon-lost-blocks` ran with a clock 45 s ahead. After those 45 s, all replicas started from backups
taken within them. A final withdrawal was replaced although four nodes showed their heads (G8, L11; 3 of 3 runs, 0 of 2 with a correct clock).

**Cause.** The fix of LEDGER-17 distrusted the recovery's time only while it was in the future. Afterwards, the kept branch's blocks up to that time counted as abandoned.

**Fix.** A replica that runs before that time stores the fact in `accepted-losses.json`, and the others copy it. The first block after the recovery then remains the bound.

**Cost.** An abandoned header that is dated after that first block, and that `lost-heads.json` did not prove, can still stop the ledger once the time has passed. Another recovery ends that.

**Still open.** A backup from between the recovery and its first block has no such record, and no block that separates the two branches.
`TestExpectedFailureBackupOfARecoveryWithAClockAheadAcceptsNoLaterLoss` shows it. No fix has been tried.

**Test.** `TestRecoveryWithAClockAheadAcceptsNoLaterLoss` now also restores a backup after the recovery's date.
