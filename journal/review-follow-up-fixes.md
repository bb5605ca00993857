# Review of the fixes that the reviews of clients and reads made

A model that wrote none of them tested CALL-30, 31 and 33, PAGE-30 and READ-30 to 33 on 4 shared cores, and found the cause of [CALL-35](bugs/CALL-35-mempool-unknown-to-the-ledger.md). It found no bug that one of these fixes caused.

| Fix | Run | Result |
|---|---|---|
| CALL-30 | Real processes: 36 ladders beside cancels in another market | None failed. |
| CALL-31 | Real processes: 20,000 orders, then as many orders beside as many cancels | All succeeded in 4.3 s, as with the client of 699c950e. |
| CALL-33 | Real processes: clocks 11 s and an hour behind, with an order as the first call, after 80 idle seconds and under a switch | Every order was placed. A clock 50 s ahead works, and one 90 s ahead gets a clear rejection. |
| PAGE-30 | Chromium, with a key that the CLI had replaced | A live ledger refused the export. A paused or killed one gave the warning first, and a resumed one refused the second attempt. |
| READ-30 | 300 random histories in one process, with fills, amendments, ladders, stops and forks of both depths | The index's order equalled the lookup's in all 10,800 comparisons. |
| READ-30 | Real processes, also with `trading_history = false` and beside 699c950e | Every outcome had its order. |
| READ-31 | Its test only | It fails 30 of 30 times without the fix, and passes 30 times with it. |
| READ-32 | Chromium, 700 open orders, a fork between two pages | The page started again at once, and showed all orders and no error. |
| READ-33 | The connector, 2,300 open orders, a fork between two pages | It sent the expired cursor once and listed all orders, in 4 of 4 runs. |

The browser test of midnight is stricter without its moved clock. These fixes changed no other existing assertion that the review read.

## Left open

A promise check of `fast` (seed 97550847, 60 traders, 200 s) failed with one late block of payouts (CALL-60). It was the second block after a pause of all replicas for 16 s, and came within 200 ms of the first, while the nodes reconnected.
The checker exempts only the first. Whether the node or that exemption is wrong was not established. No other check failed.

By reading only: the check of CALL-30 takes the market of a cancelled id from a lookup, which can name a closed order of another market if the trader has just reused that id.

## Not tried

An EVM chain, a ledger whose clock is ahead, a Go cancel in the market of a concurrent ladder, and READ-31 on real processes.
