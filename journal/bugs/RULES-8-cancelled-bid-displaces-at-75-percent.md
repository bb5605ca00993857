# RULES-8: A cancelled bid displaced near bids from 75% of the limit

**Found by:** A model that tested the rules of 699c950e.

**How it showed:** With takeable bids at 77.5% of the limit, a bid of a quarter of it, cancelled in the same transaction, closed ten near bids.

**Cause:** `fitsWithStandingBids` counted the whole new bid, although nobody may ever get to take it.

**Fix:** In version 6 the new bid counts as at most a tenth of the limit. I rejected the other half of the tester's proposal, to release only the excess over the standing bids: at 90% and more it would refuse an honest bid whenever others have placed bids in the same block.

**The first fix kept honest bids out.** While takeable bids held 75% to 90%, a bid above a tenth of the limit that did not fit was refused, although it was a band better. No rule can tell it from the cancelled one when it executes.
So such a bid now rests, and displaces at the end of its block if it is still open. [The design](../displacement.md#large-bids-displace-at-the-end-of-the-block) has the details.

**Cost:** A second search for a large bid that the first does not admit, and a third at the end of the block. No encoding changes.

**What remains:** After a flood has spent the block's million failed visits, or beside ten such bids, the bid is still refused. So is one that also exceeds a listed market's part.

**Tests:** `TestDisplacingNearBidsTakesNineTenthsOfTheLimitInTakeableBids` runs both versions, at 55%, 77.5%, 87.5%, 90% and 97.5%. Its large bid is now cancelled in the block, as in the tester's script, which passes.
`TestLargeBetterBidDisplacesNearBidsAtTheEndOfItsBlock` has the honest cases. The reference model has the rule, the simulation sends such bids, and the audit reports an eviction in their place.
