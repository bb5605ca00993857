# CLIENT-111: A false genesis hash disabled the comparison of heights

**Found by:** A model that attacked the fix of CLIENT-95, which caused it.

**How it showed:** The first of three nodes added 1,000,000 to its height and reported another `genesis_hash`. `cancel-after 200` at block 35 set block 1,000,235.

**Cause:** `compareWithHeads` ignored nodes whose hash differed from the one that the lying node had supplied.

**Fix:** A node with another hash counts if it has the chain id for which the client signs. That costs one more request to such a node.

**Test:** The lying nodes of `TestDeadlinesWithEveryCombinationOfNodes` report a false genesis hash.
