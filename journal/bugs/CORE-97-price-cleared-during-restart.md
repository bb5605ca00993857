# CORE-97: a price that is cleared during a restart can get a wrong cross rate

- **Found by:** a model that tested the fixes of CORE-86 and CORE-87 on real processes. 4ae1d09 has it too.
- **How it showed:** KAL/COIN was configured as 3, with a bid at 4. KAL/USD was cleared during a rolling restart, within 20 blocks after a snapshot.
  It rose from 1.0 to 1.06 in 70 blocks without an order, toward 1.33 (G5). In tests it fell to 0.8 if KAL/COIN was configured above its ask.
- **Cause:** The new rate pairs the cleared price with the token's value, which lacks the quotes until the window has 21 samples.
- **Fix:** The median quotes of the last report stand in for the missing samples, under every rules version ([cross-rates.md](../cross-rates.md)).
- **Failed:** Moving the rate's source price between its quotes once they are known. Of 100 scenarios, the restart then changed the price in 27 instead of 52.
  But 8 of those were new: with a price that was configured correctly, KAL/USD no longer followed quotes that fell around the restart.
- **Also seen:** If a configured KAL/COIN halves 8 blocks before KAL/USD is cleared, KAL/USD stays with that restart, and halves without it.
  The window's older samples held the earlier configured prices, and contradicted the new rate. Samples now hold only what a block shows.
- **Tests:** `TestPriceThatIsClearedDuringARestartMovesAsWithoutOne` and `TestClearedPriceIgnoresAnEarlierChangeOfTheConfiguredSourcePrice`.
