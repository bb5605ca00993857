# CORE-130: a price that was cleared while its source market moved changed without an order

- **Found by:** a model that tested the price feed's cross rates.
- **How it showed:** KAL/USD was cleared while KAL/COIN fell in steps toward an ask, which then left. KAL/USD rose from 1.000 to 2.744.
- **Cause:** The new rate paired the price with the source's target, and so kept the part of the move that never happened.
- **Fix:** The old rate applies, and the cleared price follows only its own quotes, until the steps that were due have ended. Their distance can only shrink.
  Pairing with the source's current price was not built: it counts a move twice if the configured price already contains it.
- **Cost:** A third state in the record of rules version 4; existing encodings are unchanged. The cleared price can miss up to one step of a move that continues past the original target.
- **Tests:** `TestClearingAPriceChangesNoPrice`, and `TestPriceThatIsClearedDuringATrendFollowsIt` for what must stay.
