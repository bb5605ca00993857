# WEB-120: the wallet panel showed late data without a mark

**Found by:** A model that read the page.

**How it showed:** After a `delayed` message, the exchange balances were marked as possibly outdated. The ledger wallet, from the same snapshot, was not (W7).

**Cause:** `useWallet` dropped the error of the portfolio.

**Fix:** It passes the error on. On a stale node the page already read the wallet from the ledger.

**Test:** "balances that the node is late in reading are marked until their next snapshot" in `web/e2e/faults.test.ts` fails without the fix.
