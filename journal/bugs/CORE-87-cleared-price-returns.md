# CORE-87: a price that was cleared during a restart returned to an earlier value

- **Found by:** a model that tested the fixes of CORE-64 and CORE-65.
- **How it showed:** The signers changed the configured KAL/USD from 1.0 to 0.7, and cleared it during a rolling restart. It rose to 0.756 without an order (G5).
- **Cause:** The configuration ended at the first replayed block, whose reference price was 41 blocks old.
- **Fix:** `ApplyConfiguration` runs only while the node is Live, with the current reference prices.
- **Test:** `TestPriceStaysIfItsConfigurationEndsDuringARestart`.

The design in [cross-rates.md](../cross-rates.md) has since replaced this fix.
