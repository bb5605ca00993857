# CORE-95: a restore can change the price of an idle market

- **Found by:** a model that tested the limits of [CORE-64](CORE-64-restored-cross-rates.md), CORE-85 and CORE-86 on a controller with a stepped ledger. It was not run on real processes.
- **How it showed:** With equal quotes, KAL/USD ended at another price after a restore than after a restart (G5). The table has the prices 410 blocks after that market's quotes left.
- **Cause:** A cross rate outlasts the feed's window, and is not on the chain. A restored node estimates it from the current prices and quotes, which can be equal under different rates.
- **Fix:** Rules version 4 has the rates [on the chain](../cross-rates.md).
- **Tests:** `TestRestoreGivesThePricesOfARestart` has the table's cases, and `TestRestartsChangeNoPrice` random ones.

| After the backup | Restart | Restore |
|---|---|---|
| The rate rises, and then only a bid holds the price | 1.050 | 1.000 |
| A bid holds the price, and the price URL of KAL/COIN answers after the reset | 1.000 | 1.050 |
| An ask holds the price for 60 blocks | 1.000 | 0.700 |
| An ask holds the price for 35 blocks, of which a snapshot skips 30 | 1.000 | 0.700 |
| A price is configured and removed within 20 blocks | 0.700 | 1.000 |
| The quotes of KAL/COIN halve 2 blocks before the snapshot, and its configured price follows after the start | 0.500 | 1.000 |

## Open under rules versions 1 to 3

Take two chains with a KAL/COIN bid at 4 and a KAL/USD ask at 0.7. On the first, narrow quotes set the rate to 0.7 long ago. On the second, only that ask ever stood.
Both have the same books, reference prices and reports in every recent block. Once the ask leaves, a running signer reports 0.7 on the first and rises to 1.0 on the second.
A signer with only a snapshot and those blocks has the same input on both, and those versions' state cannot change.

`TestLostCrossRatesAreExpectedToChangeAPriceUnderVersion3` is the expected failure, as are the table's first four rows under version 3.

### A fix exists for version 3, and is not built

That argument assumes that the blocks hold no rates. A heartbeat could carry `SetCrossRates` anyway, and a starting node could read it from block `FeedHeight`.

**Version 3 rejects only that operation.** On real processes, a signing key sent it once after a `PriceFeed`. A node of c6e7c95 and a current one both applied the prices
and rejected the rates as `malformed_operation`. Their state hashes stayed equal, and the audit passed. Versions 1 and 2 were not tried.

**Prototype.** The controller sent the operation under version 3, and the test's restart read it back in place of the file.

| Version 3 | Failing seeds of `TestRestartsChangeNoPrice` | Failing rows above |
|---|---|---|
| With the file, before and after CORE-140 | 19 of 40 | 4 |
| Prototype | 0 of 40 | 0 |

**What it lacks:**

- The node must fetch and verify that block, which can precede its snapshot, before its first report, and needs a fallback if no ledger serves it.
- Every heartbeat would show a rejection in the API and the audit, which would have to tell it from a real one.
- It does not help a signer whose last report came from c6e7c95.
