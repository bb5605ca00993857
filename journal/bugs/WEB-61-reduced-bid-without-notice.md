# WEB-61: the page showed no notice for a reduced bid

**Found by:** The model that fixed [CORE-4](CORE-4-displacement-closes-best-bid.md). Another confirmed it in a browser.

**How it showed:** A displacement reduced a bid from 18,750 to 13,750 KAL. The page showed the new amount, and the coins were back in the balance, but nothing said why.

**Cause:** Notices came from the closed orders in a node's history, which stored no reduction.

**Fix:** History stores each reduction in a table of its own. A portfolio lists them among its closures with the new reason `reduced`, and the page explains it.
Only rules version 4 reduces bids, so no released node's history lacks a record, and the format version is unchanged.

**Cost:** One history entry for each reduction. A portfolio read does one more index lookup in each segment, and decodes up to 200 more records.

**Tests:** `TestPortfolioListsReducedBidsAmongItsClosures` and `web/e2e/reduction.test.ts`. Both fail without the fix.
