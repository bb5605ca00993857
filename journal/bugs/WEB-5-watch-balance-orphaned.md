# WEB-5: `watchBalance` kept the balance of an orphaned block

A model that tested the TypeScript client and the page found it.

- **How it showed.** The stream was on one node and reads on a later one. After a fork the balance stayed 10 KAL too low.
- **Cause.** The read after a rollback had a `min_height` that the orphaned branch satisfied.
- **Fix.** That read requires a height above the last one seen. For a split, the value is read again at each `progress` message, and yielded if it differs.
- **Cost.** That of RECORD-10.
- **Test.** `web/client/test/stream.test.ts`, "watchBalance reads above an orphaned block".
