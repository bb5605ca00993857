# RULES-4: Buy stops let a cancelled bid displace near bids at 55% of the limit

**Found by:** A model that tested the rules of 699c950e.

**How it showed:** A buy stop that never triggers held 21% of the limit. One transaction then filled the limit, bid a band above the makers, and cancelled everything. Two near bids closed.

**Cause:** `fitsWithStandingBids` counted the stops and distant bids that the same displacement had just closed.

**Fix:** In version 6 it subtracts what the displacement has released. A bid that does not fit without this block's other bids passes the test as before, so no honest bid loses by that.

**Tests:** `TestDisplacingNearBidsTakesNineTenthsOfTheLimitInTakeableBids` runs both versions, and the reference model has the rule. The tester's script passes.
