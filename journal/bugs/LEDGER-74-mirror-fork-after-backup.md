# LEDGER-74: a mirror serves abandoned blocks if a fork replaced the backup's head

**Found** by a model that tested the fix of LEDGER-67. A fork replaced block 4, the backup's head, and the ledger was later recovered with `--abandon-lost-blocks`.
A mirror that was not emptied, against the runbook, served the abandoned block 5 (L14; 4 of 4 runs, 0 of 3 without the fork). It is a regression of that fix (0 of 2 before it).

**Cause.** `extendBranch` compares only the first streamed block. Both blocks 4 have the same timestamp, so the mirror treats the block as an orphan
and disconnects before block 5, whose timestamp differs.

**Fix.** That of LEDGER-68, which compares three linked headers.

**Test.** The cases with equal timestamps in `TestMirrorsRefuseAnAbandonedBranch`. The script of 4ae1d09 failed in 1 of 1 runs before the fix, and in 0 of 3 after it.
