# WEB-6: a "Final" notice named the price of an orphaned block

A model that tested the TypeScript client and the page found it.

- **How it showed.** A polling page showed 4.000 for an order that a fork had filled at 4.200.
- **Cause.** The page read the price again only after a `rollback` message, which it never got.
- **Fix.** It also reads the price when the inclusion becomes final.
- **Cost.** One more read for each filled order.
- **Test.** `web/e2e/forks.test.ts`, "a final notice has the average price of the final block".
