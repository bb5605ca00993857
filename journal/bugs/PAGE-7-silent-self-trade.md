# PAGE-7: a swap or a stop cancelled an own bid silently

**Found by:** A model that tested 699c950e.

**How it showed:** The user held the best bid, and swapped into that market or let a stop trigger there. The bid vanished without a confirmation or a notice.

**Cause:** Only the order form previewed self-trades, and a portfolio's closures omitted the reason `self_trade`.

**Fix:** Each leg of a swap gets the order form's preview, and a stop names the own orders within its limit. The node lists `self_trade` among the closures, so the page shows a notice.

**Cost:** The swap form follows the books of its route.

**Test:** "a swap or a stop that reaches an own bid ..." in `web/e2e/stops.test.ts`.
