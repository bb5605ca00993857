# LEDGER-15: a refused start cost the next, correct start its confirmation

**Found** by a model that tested the ledger's fixes. One of three replicas was down. Another was started with the wrong `--watermark-dir`,
waited, and was then started correctly. It stayed unconfirmed, so the ledger produced no block.

**Cause.** The fix of KNOWN-5 announced a new incarnation before each attempt to join, but saved it only with a confirmation. The other
replica stored the announcement, and then reported the correct watermark as outdated.

**Fix.** `Storage.Join` announces a new incarnation only after it has obtained the confirmation, as its last step. That also covers a
confirmation after a rollback, which announced none.

**Cost.** None. A crash between the announcement and the next write still counts as a move.

**Tests.** `TestRefusedStartDoesNotRevokeTheNextOne`, and `ledger15_refused_start.py` (in commit e4885ee) on real processes.

**Other options.** Saving the incarnation before the announcement would make an outdated watermark look current, and cannot reach the
correct watermark from the wrong directory.
