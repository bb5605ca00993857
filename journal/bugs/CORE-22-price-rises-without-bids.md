# CORE-22: after a price URL failed, an idle market's price rose without a bid

- **Found by:** a model that tested the fix of CORE-1.
- **How it showed:** A URL gave 0.5 for KAL/USD while KAL/COIN had only a bid. After it failed, the price climbed back to the 1.0 of the genesis.
- **Cause:** A rate changed only if both markets had narrow quotes or a configured price.
- **Fix:** When a market's price ceases to be configured, its rate becomes that of its reference price and the token's value. `data/cross-rates.json` records
  which prices were configured, so this also works across a restart.
- **Failed attempt:** Learning that rate in every block caused [CORE-23](CORE-23-repeated-quote-accumulates.md).
- **Cost:** A quote that holds a price back just when the configuration ends leaves its error in the rate, until narrow quotes correct it.
- **Tests:** `TestPriceStaysWhenItIsNoLongerConfiguredBesideAThinSourceMarket`, and `TestIdleSourceMarketFollowsTheQuotesOfAConfiguredMarket` for what must stay.
