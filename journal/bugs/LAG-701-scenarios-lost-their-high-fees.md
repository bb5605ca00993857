# LAG-701: the EVM scenarios had a fifth of their former base fee

**Found by:** A model that reviewed the change that gave the scenarios geth's default fee limit.

**How it showed:** The base fee ended at 44 gwei instead of 223, just below the price at which batches wait. No scenario paid above that any more, and the unchanged tips covered five times as much of a rise.
The endpoint's limit was a real gain, so neither version was as strict as the other.

**Fix:** The base fee rises from 1 to 200 gwei again, and geth has `--rpc.txfeecap 5`. That is the default, scaled like the price, so it still refuses a relay's offer at the peak.

**Why not the default:** No relay can pass with it. At 200 gwei, 1 ether buys 5 million gas. A batch of 500 transfers needs over 7 million, and the frozen contract accepts a partial one only from 8 million.

**Test:** `TestScenarioPaysOnceUnderReorgsAndCompetingTraffic`. The devnet and the tests of the relay and the wallet keep the default limit.
