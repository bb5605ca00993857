# CLIENT-21: `CollectPages` returned 1,000 of 1,200 open orders

**Found by:** A model that tested the fixes of the API and the clients.

**How it showed:** A maker replaced its orders at unchanged prices in each block, and a block arrived between the pages three times.

**Cause:** An unchanged last order of the first page counted as unmoved, but an order does not show its position.

**Fix:** Before its last restart, the client keeps the cursor after the newest order. At the end it reads the first order after that cursor, which has not moved. If the first page has it, that page has every moved order. Otherwise the call fails. Comparing the count with `total_count` was rejected, because closed orders can make up for omitted ones.

**Cost:** Two more requests of one item in that case, and `ErrUnavailable` if over 1,000 orders move meanwhile.

**Tests:** `TestCollectPagesOmitsNoOrderIfEveryPageHasAnotherBlock`, rewritten on a model of the list. It fails without the fix.
