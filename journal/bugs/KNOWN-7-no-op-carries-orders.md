# KNOWN-7: A trailing no-op carried orders through an overload

**Found by:** The journal listed it.

**How it showed:** An order that got 503 executed when a no-op followed it, so ten addresses could take a gateway's capacity.

**Cause:** A request had the priority of its last transaction, whatever preceded it.

**Fix:** A no-op carries nothing. Other urgent transactions carry 10 a second for each client, in bursts of 400. A withdrawal or a cancellation of all orders has a second such allowance, so that cancels cannot use it up. Beyond that, the request has the priority of an order. Refusing only no-ops was rejected, because a cancel of an unknown id does the same.

**Cost:** In an overload, a cancel behind more than 400 orders that no node holds waits 1 s for each further 10, or for its client's turn.

**Tests:** `TestUrgentTransactionCarriesOnlyItsClientsAllowanceOfOrders`, which fails without the fix.
