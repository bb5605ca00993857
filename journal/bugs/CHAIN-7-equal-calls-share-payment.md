# CHAIN-7: two withdrawals reported one payment

**Found by:** A model that tested 699c950e.

**How it showed:** geth lost a pending `withdraw`, and the wallet gave its nonce to an equal call. Both calls succeeded, and reported 40 USD where 20 were paid.

**Cause:** Any transaction with the same nonce, `to` and `input` was adopted as a speed-up.

**Fix:** [The tag of a wallet's call](../wallet-call-tag.md) makes equal calls differ, also across processes. The first call now fails with `sequence_consumed`.

**Cost:** That of EXTERN-2. A record of an earlier release has no tag, so its speed-up ends as unknown.

**Test:** "the call's nonce is consumed by another call with equal arguments" in `web/client/test/evm.test.ts`, which fails without the fix, and "of two equal deposits with one nonce ..." on geth.
