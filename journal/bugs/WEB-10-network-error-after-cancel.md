# WEB-10: `cancelOrders` threw `NetworkError` after it had cancelled orders

A model that tested the TypeScript client and the page found it.

- **How it showed.** The first id was no longer open, and a later read failed.
- **Cause.** The check for an unused account looked only at the first operation, and its read's error replaced the result.
- **Fix.** The check runs only if every cancel was rejected. It waits out a 429 or 503, and a failed read gives `OperationRejected`.
- **Cost.** None.
- **Test.** `web/client/test/trading.test.ts`, "cancelOrders returns its results".
