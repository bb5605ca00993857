# LEDGER-70: two recoveries from the same backups used the same Raft terms

**Found** by a model that tested the recovery fixes, as a remainder of LEDGER-61. At a second recovery, one replica had a backup from between the two.
When it started, both healthy replicas exited, and the only one left lacked their final payment.

**Cause.** A recovery added 1,000 to the directory's term, so both branches had different entries with equal indexes and terms. Raft took them for one log, and the longer, abandoned one won the election.

**Open.** `ledger70_repeated_recovery.py` is the expected failure.
