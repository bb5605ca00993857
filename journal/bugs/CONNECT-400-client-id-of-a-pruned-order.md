# CONNECT-400: a client order id executed again after its order was pruned

**Found by:** It was a known issue. A model that tested the clients' fixes fixed a part.

**How it showed:** After a lost directory, a connector accepted the client id of a filled order that every node had pruned.

**Cause:** It rebuilt the used ids only from closed orders, which a node retains for 13 days. It retains their fills for 70.

**Fix:** Each order that only fills show is stored as lost. Its id is a duplicate, its lookup says that the outcome is unknown, and no list has it.

**Cost:** One record for each such order, within the bound of 500,000 closed orders.

**What remains:** An order without a retained fill, and the missing fills of `myTrades`. Nothing then tells a used id from a new one.
Refusing every id after such a gap would stop each key that is older than the nodes' history, against K6 and K7, so that was not built.

**Test:** `TestFillKeepsTheClientIDOfAPrunedOrderUsed`.
