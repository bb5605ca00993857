# CORE-131: configuring a price restored an outdated cross rate

- **Found by:** a model that tested the price feed's cross rates.
- **How it showed:** KAL/USD was configured as 0.8, cleared, quoted at 0.8 and configured again. KAL/COIN fell from 4.000 to 3.220.
- **Cause:** Clearing replaced only the rate of an unconfigured market, and the next configuration switched back to the other one.
- **Fix:** The two rates are equal while a market has no configured price.
- **Test:** `TestSettingAPriceChangesNoOtherPrice`.
