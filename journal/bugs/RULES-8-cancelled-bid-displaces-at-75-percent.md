# RULES-8: A cancelled bid displaced near bids from 75% of the limit

**Found by:** A model that tested the rules of 699c950e.

**How it showed:** With takeable bids at 77.5% of the limit, a bid of a quarter of it, cancelled in the same transaction, closed ten near bids.

**Cause:** `fitsWithStandingBids` counted the whole new bid, although nobody may ever get to take it.

**Fix:** In version 6 the new bid counts as at most a tenth of the limit. I rejected the other half of the tester's proposal, to release only the excess over the standing bids: at 90% and more it would refuse an honest bid whenever others have placed bids in the same block.

**Cost:** While takeable bids hold 75% to 90%, a single bid above a tenth of the limit that does not fit is refused, although it is a band better. Its sender can place what fits, and the rest in the next block. No rule can tell that bid from the cancelled one when it executes, so X9's figure and its admission exclude each other. Only a displacement at the end of the block could, and I did not build that.

**Tests:** `TestDisplacingNearBidsTakesNineTenthsOfTheLimitInTakeableBids` runs both versions, at 55%, 77.5%, 87.5%, 90% and 97.5%. The tester's script passes.
