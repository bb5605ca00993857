# CHAIN-6: TypeScript called a lost deposit and a refused refund plain rejections

**Found by:** A model that tested 699c950e.

**How it showed:** A deposit whose refund the token refused resolved as refunded. One that a closed exchange had kept threw `OperationRejected`, which is safe to repeat (CALL-6). Both were found by reading.

**Cause:** The call looked only at the operation's status.

**Fix:** A final refusal of a withdrawal or a deposit's refund throws `PaymentRefused`, and a lost deposit `KalderaError`. The page has a label for each ending.

**Cost:** With `confirmation: "final"`, `withdraw` now throws `PaymentRefused` itself.

**Test:** "a deposit that ... does not end as safe to repeat" in `web/client/test/trading.test.ts`, which fails without the fix.
