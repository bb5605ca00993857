# RULES-2: A tick vote made open orders irreducible

**Found by:** A model that tested the rules of 699c950e.

**How it showed:** After a vote raised the tick to 0.01, an ask at 4.105 could not be reduced, and a ladder with a smaller quantity closed it.

**Cause:** `validateOrder` and the Go client checked the unchanged price against the new tick.

**Fix:** In version 6, each price that a replacement keeps is exempt from the tick. A reduction at the same price is exempt from a lot or a minimum that the order already misses. An order that meets the present lot must still be reduced by whole lots, because the state does not record the lot under which it was placed.

**Tests:** `TestChangedMarketRulesApplyOnlyToTheTermsThatAReplacementChanges` covers the Go client. `TestChangedSizesKeepOpenOrdersReducible` runs both versions. My first version exempted every smaller quantity, also at a new price; the scenario `market_rules` showed that.
