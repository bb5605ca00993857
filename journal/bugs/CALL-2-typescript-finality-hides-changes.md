# CALL-2: TypeScript's `waitUntilFinal` hid a changed result

**Found by:** A model that tested 699c950e.

**How it showed:** After a fork, a cancel had 6 filled instead of 0, and a placed quote was rejected, without `ResultReverted`. A memo's order also moved behind the cancel-all that had closed it (CALL-11).

**Cause:** `hasChanged` compared fills only of complete orders, and took every cancel-all for a success.

**Fix:** `findReversal` compares the status and fills of an order that its block closed, a fall in an open order's fills, each quote, a swap's amounts, and the count of a cancel-all or a ladder.
It ignores what a later block did to an order, because the stream and HTTP differ in whether they show that.

**Cost:** A cancel-all whose count a fork changes is reported even if it has still closed everything. One that overtakes a sent but unawaited deposit, in the other lane, is not.

**Test:** "waitUntilFinal compares a final outcome ..." in `web/client/test/trading.test.ts`, which fails without the fix.
