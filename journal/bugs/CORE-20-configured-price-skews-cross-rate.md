# CORE-20: a configured price skewed the cross rate

- **Found by:** a model that tested the fix of CORE-2.
- **How it showed:** With KAL/COIN quoted at 4 and configured as 2, KAL/USD doubled once its own quotes had left. Configured as 8, it halved.
- **Cause:** The rate was learned from the configured price, but applied to the market's quotes.
- **Fix:** Narrow quotes prevail as evidence, and a configured price counts as the nearest price between wider ones.
- **Cost:** A configured price that contradicts its market's quotes does not outlast its configuration.
- **Test:** `TestConfiguredPriceOutsideTheQuotesDoesNotChangeTheCrossRate`.
