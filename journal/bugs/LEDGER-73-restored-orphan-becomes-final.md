# LEDGER-73: an orphan in a restored backup becomes final after the chain copy

**Found** by a model that tested the fix of LEDGER-71. Two replicas were recovered at block 4 with `--abandon-lost-blocks`. Against the runbook, the third started
from a backup taken after a fork of block 5. It listed 5 payments as final that no block has (L8, L10; 3 of 3 runs, 0 of 1 without the fork). The bug predates that fix (1 of 1).

**Cause.** The copy request names only the tip's current blocks, so `checkCopyHead` sees a fork. The index keeps the orphan's records of height 5, branch 0,
which `isCurrent` accepts again after the copy. By reading, `accountRecord` has the same defect.

**Fix.** The source also refuses a requester whose block has a higher branch number than its own. A source that is only behind is not affected:
every fork adds a height, so it lacks the requester's head, and answers 404 as before. The refusal also protects the account records.

**Cost.** As in LEDGER-64, such a directory must be emptied.

**Test.** `TestReplicaWithAnAbandonedForkGetsNoCopy`. The script of 4ae1d09 failed in 1 of 1 runs before the fix, and in 0 of 3 after it.
