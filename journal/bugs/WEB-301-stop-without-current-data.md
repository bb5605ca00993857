# WEB-301: a stop needed no confirmation without current data

**Found by:** A model that tested 699c950e.

**How it showed:** With the node paused, a stop that the market had already passed was signed at once.

**Cause:** `listStopRisks` ignored whether its data was complete.

**Fix:** It adds the risk that the order form adds.

**Cost:** None.

**Test:** "a stop needs a confirmation ..." in `web/page/test/order.test.ts`.
