# LEDGER-71: a fork let a replica with abandoned blocks copy the chain

**Found** by a model that tested the recovery fixes, as a remainder of LEDGER-64. A replica's backup was two blocks ahead of the recovered ledger, which then had a fork of depth 1 at the backup's head height.
The replica copied the chain, and listed an abandoned payment as final.

**Cause.** The source compared only the requester's head, whose branch number differed. The block below it had the same branch number on both chains, so its records stayed valid.

**Fix.** The requester names every block that is not final, and the source compares each.

**Cost.** As in LEDGER-64, such a directory must be emptied.

**Tests.** `TestReplicaWithAnAbandonedBlockBelowAForkGetsNoCopy`. The script of 502a87a failed in 4 of 4 runs before the fix, and in 0 of 2 after it.
