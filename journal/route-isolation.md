# What one client's requests cost the others

Testers had found four requests with which one client stopped a gateway's other clients, one at a time. To find the rest, `BenchmarkIsolation` sends the costliest use that we know of every
route, topic and message at one client's rate limit: 91 cases. `TestEveryRouteTopicAndMessageHasAnIsolationCase` fails for one without a case.

```sh
taskset -c 0,1 go test ./internal/node/server -run NONE -bench Isolation -benchtime 8x -timeout 30m
```

The gateway has 252 markets with a day of candles, an account with 100,000 open orders, orders with 50,000 fills, and transactions at the limits on bytes and operations.
Another client reads, follows `blocks`, its portfolio and an overview, withdraws, and gets statements. A case fails if the mean of any of those, plus a round trip of 1 ms, exceeds twice its idle value.

It is one process, so the clients share the gateway's two cores. The ledger, the snapshots and the page are stubs. It has no pruned history, so no replays from the archive, no EVM chain, 25 operators,
and a small genesis. The two cases that fill blocks are only reported, because every client waits for a block's replay.

## Before and after

Times the idle latency, on two cores of a busy shared machine, with one figure for each run. Cores are what the case added to the process.
The first figure before is from an earlier form of the benchmark, and the first after from a run of all cases, of which only the misses were repeated.

| Case | Before | After | Cores before | Cores after |
|---|---|---|---|---|
| A statement of an early period, with 460,000 later fills | 2,670, 2,754 | 1.5 | 1.1 | 0.04 |
| A statement of 150,000 rows | 223, 80 | 1.5 | 0.7 | 0.14 |
| The topic of closed orders with 50,000 fills | 3.2, 594 | 1.4 | 0.6 | 0.16 |
| A portfolio topic with such an order | 2.4, 46 | 1.4 | 0.5 | 0.14 |
| Overviews of all markets | 21, 21 | 1.2 | 0.8 | 0.42 |
| Candles of all markets | 4.1, 5.4 | 1.3 | 0.2 | 0.16 |
| Tickers | 13, 7.1 | 1.5 | 0.5 | 0.29 |
| CoinGecko's tickers | 9.1, 74 | 41, 1.0 | 0.5 | 0.21 |
| A lookup of a reused order id | 19, 1.3 | 1.1 | 0.5 | 0.10 |
| Fills of a market that has none | 2.6, 1.6 | 1.6 | 0.4 | 0.11 |
| A lookup of a transaction of ladders | 4.8, 2.3 | 3.9, 1.4 | 0.2 | 0.11 |
| Its JSON outcome on the trader stream | 4.5 | 2.5, 1.6 | 0.7 | 0.11 |
| Open JSON tags | 15, 4.8 | 2.5, 1.7 | 0.7 | 0.12 |
| Waiting receipts | 2.5, 2.1 | 2.2, 1.0 | 0.1 | 0.10 |
| **Orders that wait in the mempool** (two cases) | 4.3 to 7.8 | 3.0 to 5.3 | 0.2 | 0.09 |
| **2,000 trades a block on 100 connections** | 2.5 | 1.8 to 2.2 | 0.1 | 0.11 |
| **A maker's 20,000 quotes a block on 100 connections** | 2.6, 142 | 1.8 to 4.6 | 0.7 | 0.66 |
| Ladders that fill the blocks (only reported) | 50 | 35 | 0.4 | 0.34 |

In the run of all cases, 64 passed. Of the 25 that failed, 22 passed when repeated, against an idle latency that was twice as high then. Seven of those had been at 12 to 2,133, six of them with a core more than in any other run,
which suggests the stalls described below. So a ratio near 2 is within this machine's noise, and the benchmark has yet to run on a quiet one.

## The design

**Charge afterwards, by records.** A view of the history counts the entries and candles that it reads, and `readHistory` adds them to the client's debt. No route needs a price of its own for that.
The debt is separate from the request rate, which a cancel also needs, and statements have another, so that a download delays no confirmation.
Charging by time was rejected: on a loaded node it would punish every client, and no test could count it.

**Costly clients have their own workers.** A rate alone leaves another client waiting for the rest of one long request, which can take a second. Value topics are read in the same two classes.
A first version charged a statement only at its end, and left 11 times the idle latency. It now changes workers after the page that makes its client costly.
A first weight for candles ignored their rendering, and left 4.2.

**What stands in the way.** The forwarder visits every transaction that it holds before streams get a block, which takes 6 ms for one client's credit (LIMIT-11). Streams cannot simply go first,
because a lookup relies on that order. Writing small updates first took the trades from 2.8 to about 2, and [a rate of bytes](bugs/LIMIT-12-uncharged-stream-bytes.md) later took both large topics to 1.1.
The hub still copies an account's records under its mutex, once for each block.

## LIMIT-3 on real processes

A gateway with two cores, 400,000 quotes a second, and a subscriber for each of five makers. A signer with 14 cores and no subscriber shows whether the machine carried the load.

| Code | The signer | Verdict |
|---|---|---|
| Before | Fell behind | Set-up error: 60 of 60 reads failed, and no update arrived |
| Before | Kept up | Pass, with 2 of 60 reads failed |
| Rendering pauses for every block | 42 blocks behind | 42 of 60 reads failed, and an update was 27 s late |
| The same | Kept up | No read failed, but the history dropped 3 blocks |
| Also indexing beside the replay | 3 blocks behind | The same |
| Final: rendering pauses for a backlog | 13 blocks behind | 22 of 60 reads failed, and an update was 12 s late |
| Final | Kept up, but slowed after 24 s | 6 of 60 reads failed; no gap, and no withdrawal failed |
| Final | Kept up, but slowed after 24 s | No read or withdrawal failed, but the topic `blocks` ended once with `behind` |

The set-up error is the script's check that the gateway keeps up. In the last run but one, the signer's user time stayed at 1.2 s for each 12 blocks, while its system time rose from 0.03 to 2.3 s, together with
the machine's steal time. So this virtual machine is at times slow in the kernel, probably at page faults, and a gateway that renders 300 MB a second then falls behind.
Lists then still work, but a portfolio needs the history at the state's block, and gets `behind`. A history that is over four such blocks behind drops some.
So the script gives a verdict now, and it is a failure in all three runs of the final code. In the two in which the signer kept up, the gateway was at the ledger's height until the machine slowed.
[A later profile](bugs/LIMIT-3-makers-topics-grow-the-heap.md) found a leak behind those page faults.

## A history under 500,000 fills a second

`BenchmarkBlockOfFills` places and fills 125,000 quotes in each block of 250 ms. Milliseconds from the block until the history has it, on two cores, alternately:

| Change | Before | After |
|---|---|---|
| Frames in chunks, with the other changes of that hour | 263, 229, 223 | 205, 182, 171 |
| Trades are encoded beside orders | 155, 159, 166 | 122, 129, 129 |

The replay, the index and the saving take about 280 of the 500 ms that two cores have. It was not run on real processes.
