# LEDGER-70: two recoveries from the same backups used the same Raft terms

**Found** by a model that tested the recovery fixes, as a remainder of LEDGER-61. At a second recovery, one replica had a backup from between the two.
When it started, both healthy replicas exited, and the only one left lacked their final payment.

**Cause.** A recovery added 1,000 to the directory's term, so both branches had different entries with equal indexes and terms. Raft took them for one log, and the longer, abandoned one won the election.

**Fix.** A recovery's term is at least the time in milliseconds.

**Cost.** Terms have 13 digits after a recovery. A replica that was recovered last and starts late causes one election, with 2.1 s between two blocks.
The order of two recoveries relies on the clocks: a clock that is ahead at the first by more than the time between them still lets the abandoned branch win (LEDGER-83).

**Tests.** `TestRecoveriesFromOneBackupDoNotShareTerms`. The script of 502a87a failed in 8 of 8 runs before the fix, and in 0 of 2 after it.
