# CLIENT-21: `fetchOpenOrders` returned 1,000 of 1,200 open orders

A model that tested the clients' fixes found it. This file is about TypeScript.

- **How it showed.** A maker replaced its whole ladder in each block, and a block arrived between the pages of three passes.
- **Cause.** The fix of LEADS-6 returned the union of the passes. An order that moves ahead of the cursor in each pass is in none.
- **Fix.** A last pass starts with a page of one order. It then reads the first 1,000 again, and the order after that first cursor, which cannot have moved. If the 1,000 include it, they include every order that moved, and the list is returned as `stale`. Otherwise the call throws `NetworkError`.
- **Cost.** One more pass and two requests after three mixed passes. The error if about 1,000 orders move during that pass.
- **Test.** `web/client/test/paging.test.ts`, the two tests of open orders.

Comparing the count with `total_count` was rejected, because orders that have closed can make up for omitted ones.
