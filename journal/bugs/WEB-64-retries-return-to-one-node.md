# WEB-64: concurrent calls that lost their sequence numbers ended as unknown

**Found by:** A model that tested the fix of [WEB-60](WEB-60-false-height-fails-payment.md) in the TypeScript client.

**How it showed:** Another process took the sequence numbers of two concurrent calls. With two healthy nodes, 8 of 24 calls threw `OutcomeUnknown` after 30 s
instead of `TransactionFailed`. Before RECORD-60 it was 66 of 120.

**Cause:** The failure needs a final refusal from two nodes. Each refusal advances the node selection that all transactions share, so with as many transactions
as nodes, each kept returning to the same node.

**Fix:** When its retry delay ends, a transaction advances the selection again if it is at the node that last refused it. In the same script, all 24 calls
now throw `TransactionFailed`, in a median of 12.5 s.

**Cost:** The retry delays and the evidence for a failure are unchanged.

**Test:** "conflicts whose retries alternate on as many gateways all fail" in `web/client/test/failure-proof.test.ts`, which fails without the fix.
