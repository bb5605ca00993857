# CONNECT-400: a client order id executed again after its order was pruned

**Found by:** It was a known issue. A model that tested the clients' fixes fixed a part.

**How it showed:** After a lost directory, a connector accepted the client id of a filled order that every node had pruned.

**Cause:** It rebuilt the used ids only from closed orders, which a node retains for 13 days. It retains their fills for 70.

**Fix:** Each order that only fills show is stored as lost. Its id is a duplicate, its lookup says that the outcome is unknown, and no list has it.

**Cost:** One record for each such order, within the bound of 500,000 closed orders.

**Test:** `TestFillKeepsTheClientIDOfAPrunedOrderUsed`.

## Lists with missing records

**How it showed:** If no node retained the blocks that a connector had missed, it only warned. `myTrades` and `allOrders` then answered without those records.

**Fix:** The store keeps the period that each list may lack, in the update that loads the history. A page that reaches into it fails with -1130, and names the first complete `startTime`.
A page of the newest records has only those after the period, and fails instead of being empty if it has an `endTime`. The lookup of an unknown `orderId` answers -1007.

**Cost:** The period is a bound, so an account without a fill in it is refused too: after a lost directory, `fromId=0` fails once the nodes have pruned anything. A bot that polls across the period stops until it gets a `startTime`.
Several gaps merge into one period. A store of 0.5.0 has no record of its earlier gaps.

**Test:** `TestListsSayThatTheyLackWhatEveryNodeHasPruned` and `TestNoListOfFillsSpansAGap`.

## What remains

A client id whose order and fills no node retains counts as unused. An exact answer is impossible: two chains that differ only in the client id of such an order give the connector the same inputs.
So it must accept both ids or refuse both, which means every new id. CCXT, Freqtrade and Hummingbot send one with each order. A key that loses its directory on a network older than 13 days could then
never trade again, against K6 and K7, and a new key would accept the old id all the same. Answering -1007 to the lookup of every unknown client id has the same flaw: an order that never reached the connector would stay undecided for ever.
With default retention, an id that has traded stays used for 70 days or 500,000 fills. `TestExpectedFailureClientIDExecutesOnceAlthoughEveryNodeHasPrunedItsOrder` shows the rest.
