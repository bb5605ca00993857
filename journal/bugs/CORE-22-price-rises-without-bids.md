# CORE-22: after a price URL failed, an idle market's price rose without a bid

- **Found by:** a model that tested the fix of CORE-1.
- **How it showed:** A URL gave 0.5 for KAL/USD while KAL/COIN had only a bid. After it failed, the price climbed back to the 1.0 of the genesis.
- **Cause:** A rate changed only if both markets had narrow quotes or a configured price.
- **Fix:** A configured price is compared with the token's value if the first market has neither. That value includes the configured market's own quotes.
  With the first market's reference price alone, an idle first market would no longer follow them.
- **Cost:** None known.
- **Tests:** `TestPriceStaysWhenItIsNoLongerConfiguredBesideAThinSourceMarket`, and `TestIdleSourceMarketFollowsTheQuotesOfAConfiguredMarket` for what must stay.
