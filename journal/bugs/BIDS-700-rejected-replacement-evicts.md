# BIDS-700: A rejected replacement of a large bid evicted other traders' bids

**Found by:** A model that tested the fix of [RULES-8](RULES-8-cancelled-bid-displaces-at-75-percent.md), which had caused it. No release has it.

**How it showed:** With bids at 80% of the limit, a trader placed a large better bid, and tried to lower its price in the same block. Another trader's bid was evicted and refunded on the ledger. The audit reported a violation of P1.

**Cause:** The replacement closed the provisional bid, and the search for the new one deleted the closed bids from the block's list. The rejection reopened the bid, but not its entry, so nothing made room for it.

**Fix:** Only an admission deletes closed entries, and no operation is reverted after one.

**Cost:** None.

**Tests:** `TestLargeBetterBidDisplacesNearBidsAtTheEndOfItsBlock/its_replacement_is_rejected`. The reference model had the right rule, but its test replaced no bid. It now draws replacements, reductions, ladders and stops, and the simulation sends the first two.
