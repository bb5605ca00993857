# READ-32: a fork between two pages failed the page's list of own orders

**Found by:** A model that read the fix of READ-2, which caused it. Only a test has shown it.

**How it showed:** With over 500 open orders in a market, the trading screen's read ended with `cursor_expired`, and showed that error until its retry.

**Cause:** The list started again if a page named another block, but such a page is now refused.

**Fix:** It also starts again after that refusal.

**Test:** `own-orders.test.ts`.
