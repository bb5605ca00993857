# CORE-60: a corrupt or restored `cross-rates.json` moved an idle market's price

- **Found by:** a model that reviewed the stored files, as a lead.
- **How it showed:** Quotes lowered KAL/USD from 1.000 to 0.700, and left. After all four nodes restarted with an earlier file, the price rose without a bid.
  With one changed digit in the file, it fell to 0.300.
- **Cause:** The node trusted any valid JSON of its genesis, and only narrow quotes in both markets correct a rate.
- **Fix:** The file has a checksum and the height of the last sampled block. If the chain has a heartbeat of the node's operator over 41 blocks later, the node takes
  each rate from the reference prices, unless quotes hold that market's price back. [CORE-64](CORE-64-restored-cross-rates.md) has the cases that this missed.
- **Cost:** The node saves the file every 10 blocks. If most of the weight is restored while a price returns from a quote that has left, that price stays where it is.
- **Limit:** A node that was down during a change of a rate keeps the older one. Such nodes are no quorum, because the change needed one.
- **Other files:** The audit's `--state` has a checksum and is bound to its genesis. The operators' other files are their own input.
- **Tests:** `TestCrossRatesSurviveARestart` and `TestResetKeepsTheCrossRateOfAPriceThatABidHolds`.

The design in [cross-rates.md](../cross-rates.md) has since replaced this fix.
