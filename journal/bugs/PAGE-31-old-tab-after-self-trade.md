# PAGE-31: a tab with the page of 0.5.0 throws an error after a self-trade

**Found by:** A model that tested the clients' fixes. 61d9b45b caused it.

**How it showed:** A tab that had loaded the page before its node's upgrade threw an error. Navigation went on, and a reload ended it.

**Cause:** That page does not know the closure reason `self_trade`.

**Fix:** The portfolio lists those closures in a field of their own, `self_trades`, which that page ignores. `closures` again has only the reasons of 0.5.0.

**Cost:** None.

**Tests:** `TestPortfolioListsSelfTradesApartFromItsClosures`, and the browser test of the notice in `stops.test.ts`. The released page was not run again.
