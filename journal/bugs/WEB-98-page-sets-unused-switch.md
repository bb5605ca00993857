# WEB-98: the page set a dead-man switch that protects no order

**Found by:** A model that checked the limits of WEB-90 and WEB-91.

**How it showed:** A trade-only key with a balance was added without its account. Its switch was shown as "Final" (C16).

**Cause:** The page always passes `account`, which skips the client's check, and it ignores the errors of a submission's waits.

**Fix:** Unless the account has an open order, the panel reads its usage before it signs. An unused address or a failed read gives "Not executed".

**Cost:** One more read for an account without open orders.

**Test:** "the page sets no dead-man switch for a trade-only key that names no account" in `web/e2e/account.test.ts`, which fails without the fix.
