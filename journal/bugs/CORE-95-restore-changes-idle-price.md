# CORE-95: a restore can change the price of an idle market

- **Found by:** a model that tested the limits of [CORE-64](CORE-64-restored-cross-rates.md), CORE-85 and CORE-86 on a controller with a stepped ledger.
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

## Rules versions 1 to 3

Take two chains with a KAL/COIN bid at 4 and a KAL/USD ask at 0.7. On the first, narrow quotes set the rate to 0.7 long ago. On the second, only that ask ever stood.
Both have the same books, reference prices and reports in every recent block. Once the ask leaves, a running signer reports 0.7 on the first and rises to 1.0 on the second.
Those versions' state cannot change, so only the blocks can tell the two apart.

- **Fix:** Every heartbeat carries `SetCrossRates`. Those versions reject only that operation. A node whose file is absent or outdated reads it back from the block at
  `FeedHeight`: in its replay, or else from the ledger before its first heartbeat. It checks the producer's signature, the sender and the prices.
- **Tests:** `TestRestartsChangeNoPrice` under version 3 failed 19 of 40 seeds before, and 0 of 200 now. The table's rows pass under version 3.
  `last_report_test.go` and `TestCrossRatesAreReadFromAReportThatPrecedesTheSnapshot` cover the query.
  On real processes, `core95_lost_cross_rates.py` ended at 0.95 with b2e4ccc, and ends at 1.0.
- **Failed attempt:** Comparing only heights failed 2 of 200 seeds, because a report in the first blocks has the final height 0, like an absent file.
- **Cost:** Until version 4 activates, each heartbeat has about 70 more bytes and shows a rejection. The first heartbeat of such a node waits for the block,
  for 5 s and 0.25 s for each further endpoint if all are silent, in each of three queries.
- **Regression:** [CORE-162](CORE-162-returning-signer-resumes-old-rate.md).
- **Open:** The node still estimates the rates if it does not replay that block and three queries for it fail, or if it lacks the key that sent the report.
  It also estimates them if a quorum kept reporting during its downtime, until it sees a quorum's rates.
  Peers pass on only the blocks after a node's head. `TestLostCrossRatesAreExpectedToChangeAPriceWithoutTheReportBlock` is the expected failure,
  as are the table's first four rows with `estimatingSetup`.
