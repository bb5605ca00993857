# CHECK-700: TypeScript refused a cancel-all while 1,000 transactions were in flight

**Found by:** A model that tested the fix of [EVM-600](EVM-600-later-transactions-fill-the-fee-window.md). The limit is older than that fix.

**How it showed:** On geth, a trade-only key placed 300 orders a second for 10 s. Its `cancelAllOrders` then threw `BadRequest`, and over 2,000 orders stayed open, on the stream and over HTTP.

**Cause:** The limit of transactions in flight applied to every call, also to a cancel and to the renewal of the dead-man switch.

**Fix:** A transaction that only cancels, revokes or sets the switch may exceed the limit by 500. The same cancel-all then returned after 4.9 s, and no order stayed open.

**Cost:** The client tracks up to 500 more transactions. Cancels beyond those are still refused unsent.

**Test:** "a cancel is signed although the limit of transactions in flight refuses an order" in `submission.test.ts`.
