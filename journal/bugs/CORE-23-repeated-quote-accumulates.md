# CORE-23: a repeated quote moved an idle market again in each round

- **Found by:** a model that tested the first fix of CORE-22, which no release has.
- **How it showed:** With KAL/USD configured as 1, each repetition of an ask at 0.70 lowered the idle KAL/COIN by another 30%.
- **Cause:** After the quote had left, the configured price and the lowered value became the new cross rate.
- **Fix:** That pair becomes the rate only once, when the configuration ends, which no trader controls. Scaling the rate with each change of the configured price
  was not built: it would count a real rise twice if the first market followed by its own bids.
- **Cost:** That of [CORE-22](CORE-22-price-rises-without-bids.md).
- **Test:** `TestRepeatedQuoteInAConfiguredMarketMovesTheIdleOneOnce`.
