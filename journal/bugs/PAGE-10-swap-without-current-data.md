# PAGE-10: a swap was sent on an outdated quote

**Found by:** A model that tested 699c950e.

**How it showed:** With the node stopped, **Swap** sent at once, although the manual promises a confirmation without current data.

**Cause:** The swap form checked only the quote's shortfall.

**Fix:** Each leg gets the order form's check of its data, and so does a stop.

**Cost:** That of PAGE-7.

**Test:** "a swap needs a confirmation while the page lacks current data" in `web/e2e/stops.test.ts`.
