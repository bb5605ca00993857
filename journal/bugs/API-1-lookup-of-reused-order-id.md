# API-1: Lookup of reused order id

**Found by:** A model that tested the read path.

**How it showed:** One lookup held a worker for 175 s.

**Cause:** Each operation scanned all closed orders with its id again.

**Fix:** A view resumes the previous scan, and skips at most 2^20 records.

**Cost:** Beyond that bound the lookup answers 503.

**Tests:** `TestOrdersWithOneIDAreFoundInOneScan`. At first no test failed without the bound. One now does for each part.
