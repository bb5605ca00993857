# WEB-61: the page shows no notice for a reduced bid

**Open. No fix was tried.**

**Found by:** The model that fixed [CORE-4](CORE-4-displacement-closes-best-bid.md). Another confirmed it in a browser.

**How it showed:** A displacement reduced a bid from 18,750 to 13,750 KAL. The page showed the new amount, and the coins were back in the balance, but nothing said why.

**Cause:** Notices come from the closed orders in a node's history. History stores no reduction, and an open order does not have its original quantity.

**Why it stays:** It needs a new history record and a new API field. The page alone could only compare successive quantities, which misses every reduction while it is closed.

**Test:** "WEB-61: a notice explains the reduction" in `web/e2e/reduction.test.ts` is expected to fail.
