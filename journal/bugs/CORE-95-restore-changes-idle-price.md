# CORE-95: a restore can change the price of an idle market

- **Found by:** a model that tested the limits of [CORE-64](CORE-64-restored-cross-rates.md), CORE-85 and CORE-86 on a controller with a stepped ledger. It was not run on real processes.
- **How it showed:** With equal quotes, KAL/USD ended at another price after a restore than after a restart (G5). The table has the prices 410 blocks after that market's quotes left.
- **Cause:** A cross rate outlasts the feed's window, and is not on the chain. A restored node estimates it from the current prices and quotes, which can be equal under different rates.
- **Fix:** None. The last three fixes of that estimate are CORE-64, CORE-85 and CORE-86. An exact one needs the rates on the chain, because no replay shows past configured prices.
- **Test:** `TestRestoreGivesThePricesOfARestart` is an expected failure.

| After the backup | Restart | Restore |
|---|---|---|
| The rate rises, and then only a bid holds the price | 1.050 | 1.000 |
| A bid holds the price, and the price URL of KAL/COIN answers after the reset | 1.000 | 1.050 |
| An ask holds the price for 60 blocks | 1.000 | 0.700 |
| An ask holds the price for 35 blocks, of which a snapshot skips 30 | 1.000 | 0.700 |
| A price is configured and removed within 20 blocks | 0.700 | 1.000 |
| The quotes of KAL/COIN halve 2 blocks before the snapshot, and its configured price follows after the start | 0.500 | 1.000 |

The last case is a cost of CORE-86's wait: the reset cannot tell it from a price that has long been configured outside its quotes.
