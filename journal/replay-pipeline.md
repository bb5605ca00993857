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

That is about 11% on a large book and a small loss on one that fits in the cache, so it started at 8,192 orders (a919279).
Series E below removed that threshold.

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

## Second round: the idle core

A day with 100 nodes took 11 to 12 s on one core while the other idled. A node also verified the producer's signature
twice, and decoded each block under the chain's write lock.

Since c301f27 the follower's receiver verifies and decodes a block once and queues the result (`internal/pipeline`). The
audit and the benchmark use the same queue. The history backfill does not, because it limits itself to half a core on
purpose. **The benchmark's clock changed with it:** `replay_seconds` is wall time, including reading the recording and the
garbage collection that used to run between two timed blocks. A block's time is its verification plus its application.

The host's speed drifted by 30% and more within minutes. So in series C to E all variants of a round ran at the same time, on
shuffled pairs of cores. They slow each other down: compare the runs at one position in a column, not across series.
All figures are seconds. The day has 100 nodes.

| Series C (58f4342, seed 32) | Day | Large, `--blocks 120` |
|---|---|---|
| Before (7b19021) | 12.72, 14.70, 11.90, 11.69, 11.74, 12.79 | 8.45, 6.70, 5.34, 5.19, 5.33, 6.46 |
| Only verifying ahead | 11.91, 13.66, 10.50, 10.91, 11.04, 12.72 | 8.96, 7.07, 5.93, 5.43, 5.70, 6.40 |
| **That and the next three changes** | 12.01, 13.69, 10.64, 11.10, 10.95, 12.20 | 8.83, 6.80, 5.41, 5.16, 5.62, 6.20 |
| Without hashing the two trees concurrently (17c4b09) | 11.33, 13.06, 9.83, 11.12, 10.00, 12.03 | 8.82, 6.54, 5.29, 5.35, 5.07, 5.70 |
| Without sizing the message buffer (b87b186) | 11.63, 14.01, 10.72, 11.28, 11.00, 12.36 | 8.72, 6.64, 5.33, 5.32, 5.47, 5.71 |
| Without huge pages (58f4342) | 11.88, 13.79, 10.54, 10.72, 11.09, 12.15 | 8.85, 6.74, 5.65, 5.60, 5.91, 6.50 |
| With profile-guided optimization, trained on seed 31 | 12.11, 14.52, 11.19, 11.96, 11.65, 12.92 | 8.64, 6.87, 5.45, 5.29, 5.74, 6.44 |

- **Verifying ahead** gained 6% on the day and *lost* 5% on the large workload.
- **Hashing the trees concurrently** was expected to gain up to 11% of the day and lost 4 to 5%. Our untested explanation is
  that waking a core and moving the cache lines costs more than one tree's 50 µs. Removed (375b79d).
- **Profile-guided optimization** made the day 5% slower, in all six rounds. We did not look for the cause and committed no profile.
- **Huge pages** got a second attempt, because the first could not affect heap memory that was already in small pages.
  They gained 3% here and nothing in series D, for 60 to 110 MiB. Removed again (ae2b122).

We blamed the loss on the scheduler. Finishing a block frees capacity in the queue, so the verifier takes the second core
just when the next block starts its decoding goroutine, which then shares a core with matching. With small blocks, the
consumer pays for one wake-up a block. A producer that found the queue full therefore now **pauses for 2 ms** (a17f8cd).
A node at the ledger's head has an empty queue and never pauses. The same commit halved the queue to 16 MiB.

| Series D (a17f8cd, seed 33) | Day | Large, `--blocks 100` |
|---|---|---|
| Before (7b19021) | 11.09, 11.84, 11.97, 12.39, 11.48, 11.06 | 5.41, 4.72, 4.54, 5.50, 4.79, 4.82 |
| **Verifying ahead, the pause, the sized buffer** | 9.41, 10.48, 10.81, 11.42, 9.96, 10.19 | 5.43, 4.54, 4.65, 4.74, 4.44, 4.13 |
| Without the pause | 10.43, 11.78, 10.69, 11.27, 11.31, 10.40 | 5.64, 5.63, 5.02, 5.36, 5.37, 4.69 |
| Without the sized buffer | 10.43, 10.89, 10.89, 10.60, 11.04, 10.59 | |
| With huge pages | | 5.88, 4.38, 4.74, 4.50, 4.38, 4.18 |

The pause gains 5% on the day and 12% on the large workload. The buffer gains 0 to 3%, and won 10 of the 12 rounds of C and D.
The cost is in the tail: the large workload's block p99 was 84 to 108 ms before and 122 to 237 ms after, since a block
now shares the cores with the verification of later ones. We did not measure whether a node at the head is affected.

| Series E (ae2b122, seed 31, the busy development machine) | Day, first four rounds | Day, next four |
|---|---|---|
| Before | 12.09, 9.50, 10.13, 9.94 | 10.35, 10.39, 11.47, 13.50 |
| **Small blocks' operations decoded by the verifier** (185e0f4) | 11.41, 9.41, 8.38, 9.73 | 9.74, 10.48, 11.23, 12.91 |
| That, and a sorted merge instead of map lookups for signers' weights | 11.23, 9.72, 9.50, 9.83 | |
| Those two, and prefetching for any book size | 10.90, 9.34, 9.46, 9.52 | |
| **Decoding, and prefetching for any book size** (a974717) | | 10.03, 10.00, 10.51, 12.53 |
| Decoding, and `GOGC=400` | | 9.92, 10.14, 10.49, 11.73 |

Decoding gains about 4% and prefetching 2 to 3%, each in 7 of 8 rounds. This is the weakest evidence here: the machine
was busy, seed 31 is the one that we profiled, and series B found the opposite for prefetching. We kept that change because it
removes code. The merge gained nothing and was never committed. `GOGC=400` is not worth its memory on a large book.

Not tried: SHA-256 on several messages at once. The profile suggests 7 to 10%, but it would put our own cryptographic
assembly under the state hash. The eviction block was not changed.

### Result of the second round

`baseline` against a974717, alternately and alone on the machine, on new seeds. Each version replayed its own recording of
the same trace and checked every block's hash, and the final hashes are equal. The host was slower than for the first result:
`baseline` took 9.5 to 10.4 s for a day then.

| | `baseline` | a974717 |
|---|---|---|
| `large --seed 43`, s | 11.04, 10.45, 8.15 | 8.24, 8.20, 7.96 |
| Thousand operations a second | 704, 743, 953 | 942, 946, 976 |
| Block p99, ms | 131, 123, 90 | 137, 130, 142 |
| Peak MiB | 928, 910, 920 | 976, 1,023, 964 |
| `day --seed 41`, s | 12.39, 12.42, 9.65 | 9.62, 7.59, 7.90 |
| `day --seed 42 --nodes 100`, s | 12.22, 14.93, 11.95 | 11.71, 9.46, 10.02 |
| Evicting 20,165 of 1,000,000 orders, ms | 75, 100, 81 | 81, 62, 55 |
| Empty block, ms | 0.12, 0.14, 0.10 | 0.13, 0.09, 0.10 |
| 15,000 replacements by uniform traders among 10,000 orders, ms | 18.0, 24.2, 19.0 | 16.9, 18.2, 17.6 |
| The same among 1,000,000 orders, ms | 37.1, 55.7, 37.8 | 47.5, 38.2, 41.3 |

The last four rows are `go test ./internal/replay -run '^$' -bench 'Million|Replacements'`. The day with 25 nodes is under
10 s in every run. **With 100 nodes it is not**, and the large workload is still **2.7 times from the roofline**.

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

## Third round: deep price levels

`deep` has 10 prices on each side, cancels anywhere in their queues, and sweeps of 1,000 orders. The first build of rules version 2 replayed an early
form of it 6% slower than 979d1d4 (one run). Prefetch instructions took 17% of the profile, and the first write to newly decoded blocks 5%. We took
those for page walks and page faults.

**Huge pages** worked at the third attempt, by advising the whole heap before anything is allocated. Side by side on a busy machine, in thousands of
operations a second: 378, 406 and 373 with them, against 349, 329 and 305. A small node uses 6 MiB more. Not timed by themselves: recycling
instruction chunks, sizing event lists by the previous block, and prefetching the next maker of a sweep.

Two cores of an idle machine, alternating, in thousands of operations a second. Both versions made the same numbers of trades and rejections.

| Workload | Version | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| `deep --seed 7` | 979d1d4 | 562 | 660 | 659 |
| | dc6deda | 658 | 923 | 745 |
| `large --seed 51` | 979d1d4 | 880 | 901 | 997 |
| | dc6deda | 1,070 | 1,232 | 917 |

Peak memory on `large` rose from 944 to 974 MiB to 1,079 to 1,162 MiB.

Capitalisk 18.3.4 could run only on the development machine, at a load average of 23 to 137 on 32 cores. The three programs alternated on
`deep --seed 7`, limited to two threads but not pinned. Capitalisk made 1,075,385 fills and Kaldera 1,059,889.

| Round | Capitalisk | 979d1d4 | dc6deda | dc6deda over Capitalisk |
|---|---|---|---|---|
| 1 | 48.8 | 363 | 420 | 8.6 |
| 2 | 49.3 | 333 | 457 | 9.3 |
| 3 | 39.2 | 334 | 391 | 10.0 |
| 4 | 54.4 | 362 | 446 | 8.2 |
| 5 | 55.4 | 339 | 396 | 7.1 |
| 6 | 46.8 | 340 | 392 | 8.4 |

The median rose from 7.0 to 8.5 times, which **misses 10 times**. The busy machine cost Kaldera 45% of its idle speed; we do not know what it
cost Capitalisk. A quarter of the remaining serial time is the state hash, and the rest is spread evenly over matching.

## Fourth round: stalls in matching

The profile of `deep` showed matching waiting for the instructions that the other core had decoded, and for copies of events from the stack.
594bb89 prefetches instructions, makers, the next free slot and the hashes to be written. 3e8c685 also writes events and undo entries in place.

`deep --seed 7` in thousands of operations a second. All four programs alternated on the same two cores of the development machine, at a load
average of 14 to 84. The driver of Capitalisk was rewritten, and made 1,075,422 fills.

| Round | Capitalisk | Before (1c1e0f9) | 594bb89 | 3e8c685 | 3e8c685 over Capitalisk |
|---|---|---|---|---|---|
| 1 | 44.9 | 405 | 408 | 489 | 10.9 |
| 2 | 43.8 | 369 | 472 | 501 | 11.4 |
| 3 | 53.6 | 389 | 460 | 502 | 9.4 |
| 4 | 50.0 | 392 | 437 | 458 | 9.2 |

There the prefetching gains 15% and writing in place 10%, and the median ratio rises from 8.1 to 10.1. Three earlier rounds with the variants
running simultaneously gave 8% and 4%. **Two of four rounds miss 10 times, so the target is not shown.**

On an idle machine the gain is not proven either. Eight alternating runs of `deep --seed 8` gave 675 to 944 before (median 847) and 671 to 983
after (median 889). An earlier series gave medians of 848 and 732, but our script ran one other benchmark beside the old code and two beside the new.

With the estimate of 380 ns for the large workload, `deep` is about 3 times from the roofline. Not tried: interleaved SHA-256, for the reason
above. Hashing is a fifth of the time, and the compression function 40% of that.
