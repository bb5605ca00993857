# LEADS-13: one 429 failed the dead-man switch in TypeScript

A model that tested the leads of earlier testers found it.

- **How it showed.** The switch, a revocation and cancels that name their market threw `NetworkError` at once.
- **Cause.** Only the read of the ledger account was repeated.
- **Fix.** `retryDeclinedRead` serves every read before those calls, and the first read of the network.
- **Cost.** Such a call may wait for `submitTimeoutMs` before it fails.
- **Test.** `web/client/test/trading.test.ts`, "an urgent call waits out a rate limit".
