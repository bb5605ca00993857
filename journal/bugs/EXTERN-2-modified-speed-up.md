# EXTERN-2: a paid withdrawal was reported as failed

**Found by:** A model that tested 699c950e.

**How it showed:** A wallet appended an attribution suffix to a call, and then sped it up. `withdraw` threw `TransactionFailed`, which is safe to repeat, although the recipient was paid.

**Cause:** `InclusionWatcher` took any other `to` or `input` at the nonce for a cancellation, without reading its logs.

**Fix:** [The tag of a wallet's call](../wallet-call-tag.md) identifies it inside any suffix or wrapper. Without the tag, a call fails only if the replacement lacks its log or is provably another call. Otherwise it ends with `WalletOutcomeUnknown`, as does an own transaction whose log has other arguments.

**Cost:** 12 bytes of calldata for each call.

**Test:** "the call's nonce is consumed by ..." in `web/client/test/evm.test.ts`, which fails without the fix, and "the wallet's user speeds up a deposit" on geth.
