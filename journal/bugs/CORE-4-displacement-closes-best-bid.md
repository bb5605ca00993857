# CORE-4: a small bid displaced another market's best and only bid

- **Found by:** a model that tested the core.
- **How it showed:** Four bids filled the limit in four markets. A bid of 1 COIN in a fifth closed the 10,000 COIN of the first, whose reserved share is 3,333.
- **Cause:** `addBidsBelow` compared the market with its share before it removed an order, not after.
- **Fix:** Rules version 4 closes a bid only if its market, and the aged bids alone, keep the share without it. Otherwise it reduces the bid by the lots that
  the new bid needs. Skipping that bid instead would let four large bids exclude a fifth market.
- **Cost:** An open order's quantity can fall. The account stream shows that, but the list of closures, and so the page's notice, does not.
- **Tests:** `TestDisplacementTakesOnlyWhatItNeedsOfTheBidThatCrossesTheShare`, which runs both versions, `TestReducedBidKeepsItsPriorityAndAForkRestoresIt`, and the
  reference model. `TestClearingTheBestTwelfthTakesHigherBidsThatRestForAWholeBlock` expected 4,750 of a share of 5,000, which was this bug, and now expects 5,000.
