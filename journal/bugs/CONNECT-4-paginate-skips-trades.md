# CONNECT-4: `paginate` skipped public trades

**Found by:** A model that tested 699c950e.

**How it showed:** CCXT continues a millisecond beyond each page, and all trades of a block share one.

**Cause:** Only pages of orders and fills were extended to the end of their last millisecond.

**Fix:** Pages of public trades are too, and the printed settings ask for that. They also let `paginate` read all of the store's orders and fills instead of ten pages.

**Cost:** None.

**Test:** `TestExtendedPageOfPublicTradesEndsWithAWholeMillisecond`.

**Also:** CCXT cuts each page at `maxEntriesPerRequest`, and ends after ten pages. The printed modules refuse a lower value, and by default read every page back to `since`, or enough pages for `limit`.
`offered_methods.js` checks both for JavaScript. The Python module was not run.

**What remains:** The field `ccxt` is JSON, and cannot override a method. CCXT cuts the page after it has arrived, and its request equals that of a plain call with a `limit`, so the connector can neither prevent nor refuse it.
