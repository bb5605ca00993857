# CLIENT-95: A second node kept the dead-man switch from being renewed or turned off

**Found by:** A model that attacked the fix of CLIENT-91, which caused it.

**How it showed:** The second of two nodes understated its height by 25 blocks, or served another exchange. `cancel-after 200` and `cancel-after off` failed.

**Cause:** Every call failed for a height that one node disputed, whatever that node's exchange.

**Fix:** Nodes with another genesis are ignored, and turning the switch off needs no height. One disputing node now stops only a grant and an unsigned file.
Two nodes cannot show which one lies, and a refused renewal cancels all orders. A disputed renewal executes, and ends as unconfirmed (CLIENT-91).

**Tests:** `TestOneDisputingNodeStopsAGrantButNoSwitch` fails without the fix. `TestDeadlinesWithEveryCombinationOfNodes` covers nodes of another chain.
