# API-10: Unread responses

**Found by:** A model that tested the read path.

**How it showed:** Unread responses took 1 GiB for each address.

**Cause:** No budget covered response bodies.

**Fix:** Bodies above 16 KiB share 256 MiB.

**Cost:** Beyond that, the client that holds most loses a response.

**Tests:** `TestUnreadResponsesAreBoundedAndFreeTheMetricsHandler`, `TestUnreadPagesAndLinesCountTowardTheTotal`. At first no test failed without the bound on pages and on the lines of a wait. One now does for each part.
