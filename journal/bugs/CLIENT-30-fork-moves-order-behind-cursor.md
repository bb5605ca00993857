# CLIENT-30: A fork made `CollectPages` omit open orders

**Found by:** A model that tested the fix of CLIENT-21.

**How it showed:** A block arrived between the pages of three passes, and a fork then dropped the replacements of the last one. The list had 1,152 of 1,200 orders.

**Cause:** The last pass assumed that an order only moves toward the first page. That holds only along one chain, so a failover to a node that lags had the same effect.

**Fix:** A first attempt failed the call if the list was shorter than the newest `total_count`. Orders that closed during the pass could make up for the omitted ones.
Now each response of the last pass must come from the previous response's block or from a later one of the same chain. One response of `/v1/blocks` must list both hashes.

**Cost:** One more request for each block that arrives during the last pass, and `ErrUnavailable` after a fork in it.

**Tests:** `TestCollectPagesMergesOnlyPagesOfOneChain` fails with the first attempt alone. `TestCollectPagesFailsIfAForkMovesAnOrderBehindItsCursor` covers the count.

**TypeScript:** On real nodes, `fetchOpenOrders` omitted 39 of 1,150 open orders. It now applies the same rule, with one request after the last pass, and throws `NetworkError` in that run.
Two cases of `moving-pages.test.ts` fail without it.
