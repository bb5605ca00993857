# CLIENT-196: Any listed node could invent a recent record once the selected one had pruned

**Found by:** A model that tested the fixes of CLIENT-210 and WEB-204, which caused it.

**How it showed:** Two honest nodes answered 404, and `kaldera lookup` printed the third node's invented final payment in a block that both retained.

**Cause:** The lookup took the first answer of any other node.

**Fix:** Both clients accept only a record below the selected node's `retained_from`.

**Cost:** Another node is still believed about a pruned block, as any node is about a read.

**Test:** `TestLookupAsksTheOtherNodesOnlyIfItsNodeHasPrunedRecords` fails without the fix.
