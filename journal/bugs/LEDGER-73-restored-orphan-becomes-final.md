# LEDGER-73: an orphan in a restored backup becomes final after the chain copy

**Open.** No fix has been tried.

**Found** by a model that tested the fix of LEDGER-71. Two replicas were recovered at block 4 with `--abandon-lost-blocks`. Against the runbook, the third started
from a backup taken after a fork of block 5. It listed 5 payments as final that no block has (L8, L10; 3 of 3 runs, 0 of 1 without the fork). The bug predates that fix (1 of 1).

**Cause.** The copy request names only the tip's current blocks, so `checkCopyHead` sees a fork. The index keeps the orphan's records of height 5, branch 0,
which `isCurrent` accepts again after the copy. By reading, `accountRecord` has the same defect.

**To try.** Refuse a requester whose block has a higher branch than the source's block of that height, unless the source is only behind.

**Test.** `ledger73_restored_orphan_becomes_final.py` is an expected failure marked `race`: the index must open before the copy ends. The script pauses the other replicas for 0.6 s to make that likely.
