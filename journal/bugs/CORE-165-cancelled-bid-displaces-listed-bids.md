# CORE-165: a cancelled bid displaces a listed market's distant bids (open)

**Found by:** A model that tested the listings, before 699c950e.

**How it showed:** A bid that is cancelled at once displaces them, with no more coins than that market's part of the limit.

**Cause:** A real bidder sends the same operations, as in [KNOWN-22](KNOWN-22-untakeable-quotes.md).

**Fix:** None.

**Test:** `TestExpectedFailureCancelledBidDisplacesNoDistantBidOfAListedMarket`.
