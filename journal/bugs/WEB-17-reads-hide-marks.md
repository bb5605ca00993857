# WEB-17: TypeScript's reads dropped the marks of stale and incomplete answers

The model that fixed TypeScript found it by comparing each mark of the API with each method.

- **How it showed.** With only stale nodes, a book, a ticker, an order and every list looked current. A ticker of a backfilling node looked whole. The page hid "History is incomplete" behind any other warning, and checked an order against incomplete trades without saying so.
- **Cause.** The conversion to CCXT's structures kept the items and dropped their page.
- **Fix.** Those results have `stale`, and a ticker has `incomplete`. The page shows the history banner beside the others, names what it affects, and asks for a confirmation of an order while the overview lacks blocks.
- **Cost.** Such an order takes one more click.
- **Test.** `web/client/test/failover.test.ts`, "every read passes on the mark" and "a ticker says"; `web/e2e/faults.test.ts`, "incomplete history is marked beside another warning".
