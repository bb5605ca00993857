# The replay pipeline

## Problem

The first version (c3308f5) did everything on one goroutine and replayed the large workload at 350,000 operations a
second. Of 21.5 s in its profile, matching took 15.0 s, the state hash 5.3 s and block decoding 1.1 s. SHA-256 itself was
only 2.4 s. Most of the rest was waiting for memory.

## Method

    kaldera scenario generate large --seed 11 --blocks 70 > large.jsonl
    kaldera bench record large.jsonl large.recording
    taskset -c 2,3 kaldera bench replay --recording large.recording

The machine is an otherwise idle 32-core virtual machine on a shared AMD EPYC host, with Go 1.26. Every run checks the
state hash of every block. Versions alternate. Runs of the same code differ by 10% or more, so smaller gains are not
proven here. In one round the host took the CPUs away, and the code that otherwise gave 690,000 to 1,050,000 operations a
second gave 305,000.

Series A is seed 11 at c155bc9, with one feature removed at a time. Series B is seed 13 at 0cdafaf.

## What each change gains

Thousands of operations a second.

| Series A | Runs | Median |
|---|---|---|
| First version | 489, 397, 486 | 486 |
| **All changes** | 855, 985, 822 | 855 |
| Without decoding operations and finding senders on the second core (49cd4fe) | 694, 778, 745 | 745 |
| Without hashing on both cores (d78f850) | 726, 726, 811 | 726 |
| Without prefetching in windows of 64 operations (91e76fa) | 670, 790, 830 | 790 |
| Without reserving the event lists (5e6383c) | 817, 882, 877 | 877 |
| With the upper Merkle levels hashed during the next block's matching (`deferUpperLevels`) | 979, 992, 821 | 979 |

**Hashing in parallel with matching** may gain up to 15%, though the ranges overlap. We removed it (d4988f3): the hash
of a block would then describe the previous block's state, which complicates attestations, snapshots and rollbacks, to
save about 3 ms of a 3-second block. **Decoding in parallel with matching** gains about as much and changes no result.

Reserving the event lists removed 8% of the first profile, but shows no gain in speed here. It saves about 60 MiB.

**Prefetching** disappointed: a prefetched load costs 14.5 ns against 160 ns, yet it gained under 10%. The profile showed
the prefetch instructions themselves stalling, since a burst of them fills the miss queue while nothing else runs. Since
30422cc each operation issues a few, for the operations 4, 8 and 12 ahead:

| Series B | Large workload | A Kaldera day, s |
|---|---|---|
| Interleaved prefetching | 808, 888, 866, 1,024 | 9.59, 10.90, 10.38, 9.75 |
| None | 805, 711, 807, 768 | 9.83, 9.85, 9.67, 9.64 |

That is about 11% on a large book and a small loss on one that fits in the cache, so it starts at 8,192 orders (a919279).

**Huge pages** were a wrong guess. They nearly halved the time of a dependent load in a microbenchmark. Advising them for the
large arrays (aa0872a) gave 588 and 640 against 590 and 634 on the busy development machine, and added 130 to 230 MiB.

Not timed by themselves: hashing the block body while decoding it (eb0f6a1) and the one-byte varint path (0cdafaf).
Expanding the producer key once (8bd2e86) took 31 to 43 µs a verification against 40 to 46 µs.

## Roofline

For one operation of the large workload. Hash calls were counted in a run; cache lines and bytes are estimates from the
code. `BenchmarkCacheMiss` in `internal/dense` gives the cost of a line.

| Work | Amount | Unit cost | ns | Divides among cores |
|---|---|---|---|---|
| Merkle hashes | 1.37 calls, 3.7 compressions | 75 ns + 55 ns a compression | 307 | yes |
| Random cache lines for them | 5.5 | 14.5 ns | 80 | yes |
| Body hash, and finding the sender | 50 bytes, 2 lines | 1.15 GB/s, 14.5 ns | 72 | runs beside the serial work |
| Random cache lines of matching | 10 | 14.5 ns | 145 | no |
| Transactions, events and undo records | 500 bytes | 12 GB/s | 42 | no |

On two cores that is 187 + 387 / 2 = 380 ns, or **2.6 million operations a second**, if instructions were free. We reach
0.94 to 1.06 million: 2.5 to 2.8 times the bound, which **misses the aim of 2 times**.

The gap is in the serial stage, and no longer in the size of the book: with 10,000 resting orders the same code reaches
only 1.35 million. There, the serial stage takes about 650 ns an operation in a profile, and no line has more than 6% of
it. Closing the gap needs matching on several cores, which shared balances and one limit across all markets prevent, or
no decoded transactions and events, which history and the audit use.

## Result

Full traces, `baseline` against a919279, with equal state hashes. `baseline` already has all of series A.

| Trace (`scenario generate`) | `baseline` | a919279 | Block p99, ms | Peak MiB |
|---|---|---|---|---|
| `large --seed 21` | 996, 907, 751 | 1,064, 941, 974 | 78 to 100 | 917 to 943 |
| `large --seed 22 --blocks 100 --zipf-exponent 1.001 --market-maker-share 0.05 --hot-market-share 0.3` | 765, 810, 691 | 929, 848, 903 | 106 to 116 | 875 to 960 |
| `large --seed 23 --blocks 100 --taker-share 0.3 --sweep-share 0.03` | 764, 716, 677 | 888, 846, 879 | 124 to 129 | 1,019 to 1,099 |
| `day --seed 21`, in seconds | 9.52, 9.83, 10.41 | 8.78, 9.46, 9.50 | 0.75 to 0.84 | 65 |

The day has little margin under 10 s. Its 28,800 blocks spend about half of the time on the state hash, the producer's
signature and the node's own signatures and messages.

## Against Capitalisk

The bare `TradeEngine` of capitalisk-dex 18.3.4 (45a6fd9, with big-order-book 2.0.2; the dependencies of 18.4.0 were not
available to us) on Node.js 20, one engine for each market, on the orders and cancels of `large --seed 1`. Only the engine
calls were timed. IOC and FOK were an order followed by a cancel, and post-only a look at the best price. It made 251,394
fills and left 995,694 orders open; Kaldera made 250,449 and left 995,639.

Both ran alternately on the same two cores of the busy development machine, so both are slower than on an idle one.

| | Operations a second | Peak MiB |
|---|---|---|
| Kaldera at 0cdafaf, from block bytes to signatures | 680,000; 564,000; 681,000 | 949 to 966 |
| `TradeEngine`, matching only | 58,700; 56,000; 58,300 | 3,095 to 3,098 |

That is 10 to 12 times.
