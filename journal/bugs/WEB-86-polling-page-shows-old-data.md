# WEB-86: a polling page on a slow link treated old data as current

**Found by:** A model that tested the page.

**How it showed:** Without a WebSocket and with 500 ms for each request, the page polled every 17.5 s and marked nothing. A bid crossed the trader's own ask without a confirmation. This broke W1, W5 and W7.

**Cause:** Every poll postponed the next by eight times its duration, and the page counted as current meanwhile.

**Fix:** Only a failed poll, or a status that takes over 2 s, causes that backoff. The page is then not current: it says so, and an order needs a confirmation. The script now polls every 2.9 s, and gets the confirmation.

**Cost:** A polling page no longer spares a node that answers within 2 s.

**Test:** "a polling page marks its data while a late answer postpones the next poll" in `web/e2e/faults.test.ts`, which fails without the fix. Only the script measures the interval.
