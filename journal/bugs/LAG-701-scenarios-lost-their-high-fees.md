# LAG-701: the EVM scenarios had a fifth of their former base fee

**Found by:** A model that reviewed the change that gave the scenarios geth's default fee limit.

**How it showed:** The base fee ended at 44 gwei instead of 223, just below the price at which batches wait. No scenario paid above that any more, and the unchanged tips covered five times as much of a rise.
The endpoint's limit was a real gain, so neither version was as strict as the other.

**Fix:** The base fee rises from 1 to 200 gwei again, and geth has `--rpc.txfeecap 5`. That is the default, scaled like the price, so it still refuses a relay's offer at the peak.

**Why not the default:** No relay can pass with it. At 200 gwei, 1 ether buys 5 million gas. A batch of 500 transfers needs over 7 million, and the frozen contract accepts a partial one only from 8 million.

**Measured later,** once each, with `--evm --lockstep --block-interval 500ms`. `steady` had `--nodes 4 --blocks 80 --traders 200 --resting-orders 500 --operations-per-block 20`, and `refund-storm` had `--nodes 10`. The base fee reached 215 to 225 gwei in all.
The default refuses the competitor's own transactions, so its runs halved their gas and doubled their number.

| Fee limit | A relay's gas limit | `steady` | `refund-storm` |
|---|---|---|---|
| 5 ether | 16.8 million | Passes | Passes, with 238 million gas for 49 transactions |
| Default | 16.8 million | Batches stop above about 55 gwei, and 40 of 67 payouts stay unpaid | Not run |
| Default | 4 million, patched | All are paid, but 12 withdrawals are late | None of 21,025 is paid, and the relays waste 5,190 million gas |

Since [DUST-800](DUST-800-fee-limit-stops-small-batches.md), a relay lowers its gas limit by itself.
The storm's deadline needs 500 refunds in each block, at about 5.7 million gas. That is 1.3 ether at 223 gwei, so no offer fits the default. A lower gas limit helps only small batches, and burns gas when a batch does not fit.
The short trace of the test below passes with the default and the halved competitor.

**Test:** `TestScenarioPaysOnceUnderReorgsAndCompetingTraffic`. The devnet and the tests of the relay and the wallet keep the default limit.
