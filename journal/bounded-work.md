# Bounded work and state

Rules version 3 replaces the budgets of removals and the void orders; see [bounded-book.md](bounded-book.md).

## Problem

Under version 1, ten million asks with one expiry made an empty block take 56 s, and dust transfers opened accounts that took 1.4 GiB for
good. The bounds must keep a block under 1.5 s on two cores, leave real use alone, and not be a cheap way to lock others out.

## Cancelling more than a block can remove

| Option | Verdict |
|---|---|
| A cap on expiries for each height | Anyone can fill the next 30 heights. It does nothing for cancel-all. |
| A cap on orders for each account | Thirty accounts of 100,000 still cancel in one block. |
| Refusing a cancel | A maker could not stop its losses. |
| **Void orders**: the cancel is recorded at once, and the removal is budgeted | Built. One rule covers expiry, cancel-all and the dead-man switch. |

Our first budgets were shared too widely. A model that had written none of the code used that:

| Attack | Change |
|---|---|
| Spend the cleanups in another market, so that one void order stops every taker and shields a false quote | Half of the cleanups are reserved by market and side. The feed ignores quotes that takers cannot reach, and markets with a deferred cancel. |
| Spend the closures, so that nothing is displaced | Displacement has a reserve. |
| Raise the congestion minimum to 128 coins with 130,000 tokens | It doubles with every 16,384 orders, not 1,024. |

It also found that one trade key of a high account index made every snapshot unreadable. Our tests had four accounts.

## Accounts

A minimum balance costs nothing, since the same funds move on to the next account. Deleting empty accounts does not help, since each can keep one
base unit. Only a fee is a cost, so the last quarter of the table has one.

## A wrong guess: the ledger's cap on operations is enough

With 524,288 operations on a full state, plain cancels took 3.6 s and replaces with sweeps 7.3 s (busy machine, one run). The exchange cannot refuse
a cancel, and a cap on placements would reject whoever comes last. The ledger delays fairly instead, so its producer now counts 256 bytes for an
operation. That lowers its capacity from 175,000 to 43,700 operations a second. Larger blocks still decode.

The same profile showed the following. The machine was too busy to time each change by itself.

| Cost | Share of the profile | Replacement |
|---|---|---|
| Deleting from the B-tree of expiries | 17% | A tournament tree over the slots |
| The map and the index of deleted levels | 10% | Freeing levels at the end of the block, prefetched |
| The B-tree of prices | 10%, and about 20% after those two | Two levels, with a page prefetched in one burst |

## The most expensive blocks

    GOGC=50 taskset -c 2,3 go test ./internal/core/replay -run '^$' -bench FullState -benchtime 1x

An idle AMD EPYC machine at da7c08c. The state has 2,000,000 accounts with 8 keys and a switch each, and 3,000,000 orders with an expiry and their own
price level. A block has 131,072 operations, from as many accounts unless stated. Times are in ms.

| Block | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Place | 297 | 314 | 256 |
| Cancel | 378 | 343 | 361 |
| Replace | 615 | 602 | 469 |
| Sweep | 1,066 | 1,113 | 880 |
| Replace and sweep | 1,263 | 1,500 | 1,140 |
| Failing FOK | 248 | 304 | 243 |
| Cancel-all | 767 | 773 | 684 |
| Cancel-all by 8 makers with 1,000,000 orders | 430 | 526 | 477 |
| Displace | 738 | 1,061 | 915 |
| Grant a trade key | 345 | 426 | 397 |
| Set the switch | 275 | 376 | 344 |
| Open an account | 306 | 417 | 375 |
| Withdraw | 703 | 1,042 | 845 |
| Bond | 144 | 172 | 168 |
| Vote, by one operator | 61 | 72 | 66 |
| Empty, with every expiry and switch due | 283 | 356 | 291 |
| **Fills, closures and cleanups all exhausted, with replaces** | 1,539 | 1,912 | 1,710 |
| Evicting 1,461,276 bids | 6,406 | 5,945 | 5,594 |

The combined block missed 1.5 s; see the next section. In two earlier series the eviction took up to 9.5 s. Self-trade has no row; it spends the budget of cancel-all.

The live heap is 2,170 MiB. The process peaked at 3,985 to 4,021 MiB with the eviction, and at 3,372 MiB in an earlier run without it. That is the state
machine alone: with history and streams, such an eviction needs more than 4 GiB. Checking the invariants takes 114 to 176 ns; an empty block takes 0.2 ms.

### The combined block

It removes about 580,000 orders. At an estimated 20 random cache lines each and 14.5 ns a line, that is 0.17 s; SHA-256 adds about as much on two
cores. The roofline is therefore near 0.35 s. In the profile, each maker waited in turn for its level, its order, its control pointer, its control
record and its balance, since prefetching did not cross price levels.

Nine runs each of `FullState/every_budget`, in ms, on two cores of a machine that ran only these benchmarks, two or three at a time.

| Variant | Least | Median | Most |
|---|---|---|---|
| Before (1c1e0f9) | 1,497 | 1,747 | 2,063 |
| Prefetching three makers ahead and the control records, no search for the first level, events written in place | 1,299 | 1,489 | 1,590 |
| **That, with huge pages** (3e8c685) | 1,138 | 1,208 | 1,339 |

The code gains 15%; its prefetching alone took 2,711 ms to 2,438 ms on the busy machine (means of five). **The last row corrects the benchmark, not
the product:** a node already had huge pages. Without them, four of nine runs still exceed 1.5 s. The block is 3.5 times from the roofline. The
prefetch instructions themselves took over a third of the profile with small pages, which we take for page walks.

## What it costs to exhaust a bound

Computed for the default minimum of 1 coin. Each figure scales with that minimum, which a vote can raise.

| Bound | To reach it | Effect on others |
|---|---|---|
| Fills | 393 coins of fees for each block | Later orders get only their allowance. |
| Closures, once | 102,400 dust asks: 1,024 tokens held | Later cancel-alls release their funds at the end of the block. |
| Closures, in every block | 425,000 coins' worth held | The same; the price becomes stale. |
| Displacements | 135,168 orders for each block, more than a block can add | A bid displaces only its allowance. |
| Cleanups of one side | 157,866 orders for each block, of which 4,266 lead that side | That side's takers stop for the block. |
| Failed visits | Nothing | A FOK order reaches only its allowance, at least 16 orders. |
| Orders | 22,500 tokens held; 3.0 million coins' worth for a minimum of 128 coins | Smaller orders trade but do not rest. |
| Accounts | 1,500 tokens; 16,000 coins of fees for an opening fee of 1 coin | New traders pay that fee, for good. |
| Payout queue | 200,000 coins queued; 1.0 million more for a minimum of 128 coins | Smaller withdrawals are rejected until it drains. |
| Trade keys | Not shared: 8 for each account | None |

Most of these take capital, not fees. Whoever accumulates two million dust asks can stop one side's takers for up to about 20 blocks, given
4,266 minimum orders at its top for each block.
