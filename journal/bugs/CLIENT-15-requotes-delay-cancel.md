# CLIENT-15: Refused requotes kept a cancel-all out

**Found by:** A model that tested the trader's write path.

**How it showed:** 400 transactions of a cancel and an order waited in an overload.

**Cause:** They were neither shed nor urgent, and the cancel carried the same first ones each time.

**Fix:** A transaction with an order and no withdrawal is shed whole. An urgent request goes on to the predecessors that it has not yet carried. Sending only the cancels was rejected, because it half executes a failed call.

**Cost:** The cancels of a requote fail with it.

**Tests:** `TestOverloadShedsARequoteWhole`, `TestCancelCarriesMorePredecessorsThanOneRequestHolds`.
