# FILL-700: amendments used up their client's reads

**Found by:** A model that tested the fix of [READ-4](READ-4-amended-order-without-last-fill.md), which caused it. No release had it.

**How it showed:** A maker amended 20 partly filled orders in every block, and read its fills five times a second, with the default limits of a remote client.
Each order had 160 earlier amendments, and the account 2,000 later fills of another order. The network was a local `fast` one with four nodes, on a shared machine.

| Build | Reads that got 429 | CPU of the client's node | Outcomes with `last_fill` |
|---|---|---|---|
| Before READ-4's fix | 0 of 74 | 3% of a core | 0 of 1,193 |
| With it, two runs | 24 of 149 | 22% to 37% | 104 of 2,400 |
| With it, and unfilled orders | 0 of 75 | 2% to 3% | |

**Cause:** Each outcome searched up to 150 earlier amendments and then the account's fills, again at each block until it was final. The search was charged to the client's request rate, which the client had not asked for.
It ran outside the history's workers, and the client's debt did not delay it.

**Fix:** READ-4's fix is reverted. A lower bound on the search would omit the field for the same makers, and keep the wait and the JSON outcome.

**Cost:** READ-4 is open again.

**Test:** `TestOutcomeOfAnAmendmentCostsNoHistoryRecords`.
