# API-22: A valid page never fitted a low rate limit

**Found by:** A model that tested the fixes of the API and the clients.

**How it showed:** With `--requests-per-second-max 100`, a page with `details=true` got 429 at every attempt.

**Cause:** A request can cost 301 units, and the least burst was 200.

**Fix:** The least burst is the cost of the costliest request.

**Cost:** At rates below 151, a client's burst is up to 101 units larger.

**Tests:** `TestCostliestRequestFitsTheBurstOfEveryRate`, which fails without the fix.
