# LEADS-7: Rejected order counts as use

**Found by:** A model that tested open leads.

**How it showed:** A rejected order disabled `is_unused`.

**Cause:** Every closed order counted as use.

**Fix:** Only accepted ones among the last 5,000 count.

**Cost:** A longer scan.

**Tests:** `TestOrdersWithOneIDAreFoundInOneScan`, `TestRejectedOrderIsNoUseOfATradeKey`. At first no test failed without the route's change. One now does for each part.

A key whose grant was revoked is no longer a trade-only key, and no state remembers the grant. It still counts as unused unless it has held funds on the exchange.
