# CORE-133: a price that signers cleared within one heartbeat interval returned to its previous value

- **Found by:** a script of a model that tested the price feed, in 1 of 30 rounds of a rerun.
- **How it showed:** All signers configured KAL/USD as 1.240, and cleared it one by one. It returned to 0.770.
- **Cause:** The first report with a configured price stored the rate of the previous reference price. Signers that had cleared the price adopted that rate from the others.
- **Fix:** A configured market's stored rate follows from the prices of the same report.
- **Test:** `TestPriceStaysIfSignersClearItBeforeTheirSecondReport`.
