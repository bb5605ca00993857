# CORE-96: an idle price ignored a configured price that changed during a reset

- **Found by:** a model that tested the fix of [CORE-86](CORE-86-reset-ignores-configured-prices.md) on real processes. It is a regression of that fix.
- **How it showed:** The configured KAL/COIN halved in the 21 blocks after a launch, or after the loss of `cross-rates.json`. KAL/USD stayed at 1.0 instead of 0.5 (G5).
- **Cause:** The reset waited for 21 samples, and then paired the new KAL/COIN with a KAL/USD that could not yet follow.
- **Fix:** The reset uses the reference prices from the start of that wait, and the file holds them meanwhile. The tester's three cases pass.
- **Cost:** An earlier build discards a file that was saved during that wait.
- **Tests:** `TestIdlePriceFollowsAConfiguredSourcePriceThatChangesDuringAReset`, and `TestRestoreDiscardsTheReferencePricesOfAnEarlierReset` for what must stay.

The design in [cross-rates.md](../cross-rates.md) has since replaced this fix.
