# OPS-121: thieves chose the prices of the export

- **Found by:** a model that tested the operators' tools on real processes.
- **How it showed:** Thieves set both KAL prices four blocks before a theft. A later deposit of 15 USD received 14,999.94 of their 15,000 KAL (O7).
- **Cause:** The export valued claims at the last reference prices, and a threshold is a price quorum.
- **Fix:** Claims are valued at the successor's initial prices, so `--price` corrects both. The default is the median of the last 57,601 blocks.
- **Not built:** The other signers' feeds, because a default feed stays within a step of the reference price.
- **Cost:** A real move of the last day needs `--price`. So does a false price that thieves have published for a whole day.
- **Tests:** `TestPricesThatThievesReportDoNotValueTheClaims` and `TestPriceCountsOnceItHasStoodForADay`.
