# CONNECT-700: orders rested after a later cancel of all orders had succeeded

**Found by:** A model that tested the clients' fixes. 699c950e has it too.

**How it showed:** Five orders waited for a current node. A `cancelAllOrders` followed 3 s later and succeeded, and all five then rested (C6, K3).

**Cause:** An order reached the store only after its waits: for a start, a current node, the book of a stop, or the order that it replaces. Until then no cancel or lookup saw it.
Each call of a WebSocket also had its own goroutine, so a cancel could start before the order that preceded it.

**Fix:** Every request is admitted before its first wait, and those of one socket in the order in which they were read. An admitted order is an `Arrival` until it is pending.
A cancel fails the arrivals that it names, with -2010 and the reason `superseded`. A lookup or a replacement waits for them.

**Rejected:** Letting the cancel wait for the orders and cancel them afterwards. They could trade at a price from before the outage.

**Cost:** One map entry for each order in progress. Signatures are still verified in parallel. Requests on separate HTTP connections have no order until the connector has read them.

**Test:** `TestCancelAllFailsTheOrdersThatWaitBeforeIt` and `TestCancelLookupAndReplacementFindAnOrderThatWaits`.
