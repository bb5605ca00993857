# A book that fits in one block

## Problem

Rules version 2 bounded a block's work with budgets, and left the excess orders void ([bounded-work.md](bounded-work.md)). Two rounds
of patches to those budgets each opened new holes. A review then stopped the takers of a market in 100 of 100 blocks with 2% of the limit in
capital. The cause was a book of 3,000,000 orders, twelve times what one block can remove.

## Options

The figures in this table come from the review's prototype.

| Option | Result |
|---|---|
| Keep the budgets, and reserve more of them | Any finite reserve can be filled with void orders. |
| Keep the doubling minimum, and lower `orders_max` | Dust that arrives first raises the minimum for small traders. |
| No budgets, with 1,500,000 orders | The most expensive blocks took 7 to 13 s. |
| **No budgets, with 250,000 orders; close the smallest beyond that** | 0.5 to 1.9 s. Built. |
| Find the smallest orders with an index | It cost a third or more of the replay speed, so the book is scanned, and only while it is over the cap. |

Two details go beyond the prototype. It ranked orders within a side by their coins, and across sides by a value that was rounded to the bond
asset, so the two stages could disagree on a tie. Sizes are now compared as exact fractions, and a naive reference model agrees with
the two-stage selection. A trimmed order also has its own reason, `book_full`, because `state_full` means that nothing was accepted.

## Keeping version 2 out of the current rules

Version 1 used to run through version 2's code with unbounded budgets, and so did the prototype. Every reader then meets the budgets.
Now the executor's methods are the current rules, and `executorV2` embeds it and overrides eleven of them.

To check the rewrite, release 4d932fe computed the state hashes of 30 generated chains with tiny budgets
(`TestGeneratedVersion2ChainsKeepTheirHashes`). Its recordings of `large` and `deep`, 12 million operations, also replay to the same hashes.

The calls through an interface have no measurable cost. These are alternating runs of `bench replay` on two cores of an idle AMD EPYC,
in thousand operations a second:

| Workload | 4d932fe | be00948 | Change of the median |
|---|---|---|---|
| `large` | 1,052, 1,252, 1,261 | 1,076, 1,284, 1,247 | -0.4% |
| `deep` | 718, 933, 988 | 902, 911, 943 | -2.3% |

## The most expensive blocks

    GOGC=50 taskset -c 0,1 go test ./internal/core/replay -run '^$' -bench FullState -benchtime 1x [-orders-max 1500000]

The state has 2,000,000 accounts with 8 trade keys and a switch each. Every order is a bid with its own owner and price level. A block has
87,381 operations. Each cell is the slowest of three runs at be00948, in ms, while six other such benchmarks ran on other cores.

| Operations, with 250,000 orders | Alone | With every switch due | With a full eviction |
|---|---|---|---|
| Place and trim | 361 | 1,444 | 1,009 |
| Cancel | 216 | 1,152 | 838 |
| Replace | 252 | 951 | 800 |
| Cancel-all | 218 | 826 | 723 |
| Sweep the whole book | 1,100 | 1,124 | 546 |
| Replace and sweep | 919 | 945 | 774 |
| Failing FOK | 127 | 1,074 | 1,253 |
| Displace | 616 | 1,034 | 894 |
| Failing displacement | 711 | 907 | 1,422 |
| Grant a trade key | 218 | 935 | 1,049 |
| Set the switch | 251 | 1,299 | 1,104 |
| Open an account | 218 | 1,310 | 1,386 |
| Withdraw | 604 | **1,802** | 1,613 |
| Bond | 138 | 1,087 | 842 |
| Vote | 56 | 822 | 815 |

| Operations, with 1,500,000 orders | Alone | With every switch due | With a full eviction |
|---|---|---|---|
| Place and trim | 576 | 5,726 | 5,711 |
| Sweep the whole book | **7,939** | 5,790 | 5,109 |
| Displace | 3,839 | 4,114 | 4,144 |
| Withdraw | 547 | 5,879 | 7,525 |

The other two runs of the bold cells took 1,483 and 1,585 ms, and 3,614 and 4,809 ms.

**A wrong guess:** we expected the eviction to be the worst block. The switches are worse, because each one also rehashes four control
records of 8 keys. Beyond the first 32,768, they now trigger in account order instead of slot order, and control records and planned closures are
prefetched. On a machine with twice as many runnable threads as cores, the two switch blocks went from medians of 2.29 and 2.65 s to 1.99 and 2.03 s.
The evictions did not gain measurably. That machine was too noisy to time each change by itself. It also shows that 2 s needs two cores that are really free.

## The memory of a whole node

`scripts/bench-full-state` fills such a state through a real ledger, with full blocks every 3 s, while the node keeps its history and
snapshots on two cores. It then queues withdrawals, trims, trades and evicts every bid. One run each, on a busy machine:

| Run | Peak resident memory | Slowest block |
|---|---|---|
| 250,000 orders, `GOGC` 50, without the trimming and trading | 3.92 GiB | Under 1 s |
| **250,000 orders, with a soft memory limit** | 3.53 GiB | Under 1 s |
| 1,500,000 orders, with that limit | 3.82 GiB, and 7.08 GiB after evicting 1,437,497 bids | Between 3 and 10 s |

The state itself is 1,582 MiB, and the collector let the heap grow by half of what was live. That left a margin of 2%. A fixed `GOMEMLIMIT` would make the
collector run continuously on a larger book, so the limit is 3.5 GiB or a quarter above the live heap, whichever is more. A node that also
rebuilds its history or verifies a fetched snapshot holds a second state. [rules-review.md](rules-review.md) measures that, and lowers the limit.

## What the simulation needed

Its book of 250 orders can never exhaust a budget of 102,400, so no seed could have found the obstruction. Smaller budgets would have
needed a switch in the production code. Instead the attack scales with `orders_max`, and every 64th seed has the default book. Under version 2,
seed 64 reports an obstructed taker. Such a seed took up to 5 GB with the usual number of nodes, so it has four signers.

## Limits

- Larger orders can trim a side down to its 10,416 largest. That takes a full book, and orders that each count for more than the closed ones.
- Anyone can still use up the failed visits of a block. A FOK order then reaches only 16 orders. Other orders are not affected.

## Trimming in every block

A venue whose book stays at `orders_max` trims in every block. With a million orders that took 33 to 72 ms on [separate machines](time-breakdown.md), which was half of the replay.
We had assumed that the scan was the cost. But it was the sorting: most orders tied in size, and the newer one counts as smaller, so in slot order each displaced an earlier candidate.
With 200 markets, the final sort would also have had 400 times the excess.

| Option | Verdict |
|---|---|
| Trim below the bound, so that most blocks skip it | Not built. It closes more orders, and the blocks that do trim still make the p99. |
| Keep the candidates between blocks | Not built. An ask's size follows the reference price, so a falling price would empty that cache in a crash. |
| **A sample gives a threshold, and one parallel scan collects the orders below it** | Built, with the same results. `BenchmarkSelectSmallestOfAMillionOrders` takes 7 ms for 500 or 5,000 orders and 15 ms for 100,000, on a busy machine. |

The scan reads 104 MB, so it is within about twice the memory's limit. Whoever places small orders in the sampled slots causes up to three more scans, and large ones there cause one sort of the book.
[trim-scan.md](trim-scan.md) continues this.

**That change made nodes diverge.** It added a count of each side's orders, and undoing a partial fill raised that count. Its own test had no fork. An independent test found it, and so did seeds 13 and 32 of the simulation.
