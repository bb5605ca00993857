# BIDS-701: A large bid that was reduced at once still displaced near bids

**Found by:** A model that tested the fix of [RULES-8](RULES-8-cancelled-bid-displaces-at-75-percent.md), which had caused it. No release has it.

**How it showed:** Takeable bids held 77.5% of the limit. One transaction filled the rest with a bid whose switch was due in the next block, placed a large better bid, and reduced that to 4.5 COIN. A near bid of 7,750 COIN was displaced.

**Cause:** At the end of the block, every open bid counted as takeable. Only the large bid was checked for a due switch or deadline, and nothing for its size.

**Fix:** The test of the admission is repeated with the bid's remainder. It uses the older bids that were open at the admission, so that a maker's later requote does not keep an honest bid out.

**Cost:** A large bid that is mostly filled in its block is `displaced` if other new bids have taken the room, as a new bid of that size would be refused. No encoding changes.

**Tests:** `TestLargeBetterBidDisplacesNearBidsAtTheEndOfItsBlock/it_is_reduced_after_another_took_the_room` and `TestProvisionalBidsAgreeWithTheReference`.
