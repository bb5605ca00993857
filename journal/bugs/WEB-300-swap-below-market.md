# WEB-300: a swap 20% below the market needed no confirmation

**Found by:** A model that tested 699c950e.

**How it showed:** While the reference price lagged behind the market, one click sold at 20% below the recent trades.

**Cause:** The swap form compared only with the reference prices.

**Fix:** Each leg gets all the checks of the order form. The first attempt previewed a market order, whose price band hid the worst fills, because a leg has no band.

**Cost:** That of PAGE-7.

**Test:** "a swap far below the best bid ..." in `web/e2e/stops.test.ts`.
