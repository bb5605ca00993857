# CLIENT-195: Current nodes lost their votes while the ledger paused

**Found by:** A model that tested the fix of CLIENT-190, which caused it.

**How it showed:** During a pause of 2.5 s, the first of three nodes moved the dead-man switch by 1,000,000 blocks, without an error.

**Cause:** A current node whose head was below the claim voted only with the ledger's answer.

**Fix:** In both clients it votes with its own head if no lag of 10 s explains the difference.

**Cost:** While the ledger answers no query, the selected node can still postpone a deadline by 3 blocks and 10 s. Counting those votes would bring back CLIENT-135.
That is an open part of CLIENT-91, which `TestExpectedFailureCurrentNodesOutvoteASlightlyFalseHeightWithoutTheLedger` shows.

**Test:** `TestCurrentNodesOutvoteAFalseHeightWithoutTheLedger` fails without the fix.
