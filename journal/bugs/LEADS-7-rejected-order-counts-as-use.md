# LEADS-7: Rejected order counts as use

**Found by:** A model that tested open leads.

**How it showed:** A rejected order disabled `is_unused`.

**Cause:** Every closed order counted as use.

**Fix:** Only accepted ones among the last 5,000 count.

**Cost:** A longer scan.

**Tests:** `TestOrdersWithOneIDAreFoundInOneScan`.
