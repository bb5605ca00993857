# WEB-62: an order crossed the trader's own without a confirmation

**Found by:** A model that tried [CLIENT-30](CLIENT-30-fork-moves-order-behind-cursor.md) on the page.

**How it showed:** An account had 501 asks in one market, and the oldest was replaced between two pages of their list. Until the next read ended, a bid at its price needed no confirmation (W5).

**Cause:** `listOrders` joined pages of different blocks, and the result counted as complete.

**Fix:** It starts again if the block changes. After three passes the list counts as incomplete, so every order needs a confirmation.

**Cost:** Up to two more passes for an account with over 500 orders in a market.

**Test:** "an own order that is replaced between two pages of the list is not crossed without a confirmation" in `web/e2e/orders.test.ts`, which fails without the fix.
