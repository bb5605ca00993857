# CORE-86: the reset of a cross rate ignored configured prices

- **Found by:** a model that tested the fixes of CORE-64 and CORE-65.
- **How it showed:** KAL/COIN was configured, and a bid held KAL/USD at 1.05. After a restore the price stayed there without the bid (G5).
  The fix's tests found more: with KAL/COIN configured as 3 and quoted at 4, KAL/USD rose without a bid once the file was lost.
- **Cause:** The reset read only reference prices and quotes, and so repeated the mistake of [CORE-20](CORE-20-configured-price-skews-cross-rate.md).
- **Fix:** In a reset too, a configured price counts as the nearest price between its quotes, and holds the source market like an ask.
- **Cost:** With a configured price, the reset waits for 21 samples. An outdated rate below a price that a bid holds is kept, so that price falls once the bid leaves.
- **Limit:** A price URL that has not answered when the reset is decided counts as no configured price.
- **Tests:** `TestRestoreKeepsACrossRateThatABidAndAConfiguredSourcePriceHide` and `TestResetMovesNoPriceIfAConfiguredPriceIsOutsideItsQuotes`.
- **Open:** [CORE-95](CORE-95-restore-changes-idle-price.md) has the cases in which a restore still changes a price.

The design in [cross-rates.md](../cross-rates.md) has since replaced this fix.
