# CALL-8: a deposit whose bid was evicted stayed unconfirmed

**Found by:** A model that tested 699c950e.

**How it showed:** One block credited a deposit with the memo `buy ...` and evicted its bid. The TypeScript call ended with `OutcomeUnknown` on honest nodes.

**Cause:** A node attaches the bid's refund to the operation, and the check of the receipt required that operation to have no payout.

**Fix:** `removeLimitRefunds` drops that claim from a verified outcome, for signed and for wallet calls. A node gains nothing by relabelling a withdrawal's payout, because its absence fails the check.

**Cost:** The refund shows only in the lookups and lists.

**Test:** "a deposit's outcome omits the refund of its evicted bid ..." in `web/client/test/trading.test.ts`, which fails without the fix.
