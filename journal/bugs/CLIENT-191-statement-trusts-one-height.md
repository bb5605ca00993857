# CLIENT-191: One node's false height made `kaldera statement` fail

**Found by:** A model that tested the clients. It is a regression of API-121's first fix.

**How it showed:** The first of three nodes overstated its height. The command failed after 63 s with "no node is available".

**Cause:** It sent that height to every node as `min_height`.

**Fix:** It sends none, because the node now [completes an earlier replay](API-121-statement-joins-an-earlier-replay.md). The tester's script passes.

**Cost:** API-121 remains with a node of an earlier release.

**Test:** `TestStatementDependsOnNoHeightOfOneNode` fails without the fix.
