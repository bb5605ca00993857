# The layout of the order book

## Problem

The large workload is mostly cancel and replace over a million resting orders. On the test machine a load from main
memory takes about 160 ns when the next instruction needs it, so the number of dependent loads decides the speed. The
book also needs undo, a canonical position for each order, cancel-all of one market, and paging through an account's
orders at a cost that does not depend on the page.

## Design

An order is an 80-byte record without pointers in a chunked array, so the garbage collector never scans it and growth
copies nothing. It is in two linked lists: its price level, and its account's orders in that market. A hash table finds
it by account and id. B-trees order only the price levels and the orders that have an expiry height. The undo log keeps
a removed record with its links; reverting newest first puts it back between the same neighbours.

## Options

Thousands of operations a second on two cores, in three alternating runs; [replay-pipeline.md](replay-pipeline.md) has
the method (series A). All three end at the same state hash.

| Layout, at c155bc9 | Runs | Block p99, ms | Peak MiB |
|---|---|---|---|
| **Lists, with 1 order in 128 in a B-tree by account** | 855, 985, 822 | 78 to 99 | 853 to 875 |
| A B-tree of orders for each side instead of level lists (`useOrderTree`) | 423, 469, 489 | 175 to 257 | 957 to 1,023 |
| Every order in the B-tree by account (`ordersPerSample = 1`) | 484, 377, 506 | 193 to 251 | 941 to 981 |

One B-tree over all orders costs nearly as much as everything else in replay together. Both alternatives are somewhat
overstated: tree nodes are not prefetched, and the second keeps the account lists too.

A list cannot seek, which paging needs when the cursor's order has closed. Keeping a random 1 in 128 orders in the tree
bounds a seek to about 128 list steps for a 128th of that cost. The sample depends on a seed private to the process, so
a trader cannot avoid it.

## Smaller findings

| Finding | Evidence |
|---|---|
| Built-in maps were the worst stage of the first version. | Lookups took 4.9 of 21.5 s in its profile. A table of 8-byte entries without keys (b407c7e) gave 346 against 305 and saved 186 MiB, in one simultaneous pair of runs on an overloaded machine. Its main use is that it can be prefetched. |
| Indexing through `*[N]T` loads the first byte of the array as a nil check. | `Array.At` was hot even where only an address was needed, and the disassembly showed why. We expected a large gain from slices (93529d6). Pointers gave 774, 886, 900: within the noise. |
| Levels are found by hash instead of in the B-tree (e1a6314). | The search took 0.5 of 18 s in a profile. Not timed by itself. |

## Cost against the size of the book

Two cores, three runs at a919279.

| 30,000 operations | 10,000 orders | 1,000,000 orders | Ratio of medians |
|---|---|---|---|
| Large workload, median block, a million traders in both | 20.5, 20.1, 20.6 ms | 27.3, 30.5, 29.9 ms | 1.5 |
| `BenchmarkBlockOf15000Replacements`: uniform traders, one order each | 18.6, 19.2, 20.5 ms | 36.3, 40.9, 33.9 ms | 1.9 |

An empty block with a million orders and 100 operators takes 0.10, 0.21 and 0.13 ms.

## Eviction

Only the worst bid of each market can be next, so choosing costs six comparisons and no sort. Allocation was the
problem: a profile of a real node showed 47% of the eviction block in copies and page faults of growing slices. Evicting
20,165 bids of different traders from a million orders (`BenchmarkMillionOrders/eviction`, two cores):

| Commit | Runs, ms |
|---|---|
| `baseline` | 72, 96, 74, 84, 72, 87, 85 |
| Refunds built once and prefetched (8f65de9), and sealed without passing through the queue (40767e3) | 66, 57, 60, 57, 53, 54, 57 |

The two changes were timed together. In the profile between them, the queue's insertions and removals took 17 of 93 ms.
