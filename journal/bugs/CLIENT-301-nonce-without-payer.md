# CLIENT-301: with relay fees, a trade-only key stopped after 8 calls

**Found by:** A model that tested 699c950e.

**How it showed:** On an EVM network with `operation_fee`, the page and TypeScript could neither trade nor cancel once the gateway's free allowance was used.

**Cause:** Each transaction ended with a nonce outside the delegation. Its payer was the key's own address, which has no funds.

**Fix:** On an EVM chain, a random `expiryHeight` above 2^40 makes a transaction unique, as in Go. The expiry in time stays.

**Cost:** None. It also saves one fee a call.

**Test:** "a trade-only key on an EVM chain makes its transactions unique ..." in `web/client/test/trading.test.ts`, which fails without the fix.
