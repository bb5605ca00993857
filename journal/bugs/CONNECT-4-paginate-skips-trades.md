# CONNECT-4: `paginate` skipped public trades

**Found by:** A model that tested 699c950e.

**How it showed:** CCXT continues a millisecond beyond each page, and all trades of a block share one.

**Cause:** Only pages of orders and fills were extended to the end of their last millisecond.

**Fix:** Pages of public trades are too, and the printed settings ask for that. They also let `paginate` read all of the store's orders and fills instead of ten pages.

**Cost:** None.

**Test:** `TestExtendedPageOfPublicTradesEndsWithAWholeMillisecond`.

**What remains:** CCXT cuts each page at `maxEntriesPerRequest`, so lowering that still skips records.
