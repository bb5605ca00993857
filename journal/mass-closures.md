# Blocks that close a million orders

## Problem

One block can close every order: by due switches, by expiry, by a sweep or by an eviction. With 3 million accounts and 1 million orders that took
4 to 9 s of processor time, and its undo in a fork 3 to 7 s more. Balances and order lists took memory for every account times every asset or market.
The target is 1 s on four cores. No hash was allowed to change, and none did.

## Method

    GOGC=50 taskset -c 0-3 go test ./internal/core/replay -run '^$' -bench 'FullState|Crash' -benchtime 1x -profile fast

**Every figure here is one run on a virtual machine whose other cores were overloaded**, so only large differences mean anything. `BenchmarkCacheMiss` measured 195 to 240 ns
for a dependent load and 23 to 28 ns for a prefetched one, where [book-layout.md](book-layout.md) and [bounded-work.md](bounded-work.md) had 160 and 14.5. SHA-256 took 58 ns a compression.
The first write to a page cost 0.13 to 2.5 ms a MiB, depending on whether the host still had it.

## Design

| Change | Reason |
|---|---|
| Undo logs in chunks (`dense.Log`), one entry for each balance between two savepoints | Growth copies nothing. A fill wrote five balance entries, and now two. |
| Event lists stay slices, and grow by 8 toward the size of the book | Every consumer indexes them. Chunks would have saved one copy of an eighth. |
| `Book.RemoveAll`: copy the orders to the undo log, then one pass for each structure | The slots, the id index, the levels, the account lists, the balances and the events share no field. So the passes run on different cores, and no result depends on their order. `Revert` uses the same passes. |
| Levels leave and enter a ladder in one merge | A search and a move for each level was the longest pass. |
| Deadline trees hold lower bounds | A removal no longer touches them, and they take 8 bytes for 8 records instead of 128. Due orders are listed once and sorted by radix. |
| `dense.Lists` for balances and order lists | Memory follows what exists. The lists of one length are kept adjacent, so no sequence of operations leaves garbage. |
| Trade keys stay encoded | 8 keys take 280 bytes instead of 392, and hashing or restoring them is a copy. |
| An eviction merges the markets with a heap, ranks by radix, and builds its batches on every core | Its sorts and its allocations for each transfer were serial. |
| The payout queue's B-trees hold their keys | Each comparison had waited for an entry. |

A leaf and a snapshot keep their fields for the genesis assets, at most 8. Any later asset follows only in the accounts that have it. So a listing needs no new layout and no rehash,
and existing balance proofs read the same prefix. No catalog has a later asset yet; `TestSparseBalancesSurviveSavepointsUndoAndASnapshot` uses 102.

## Results

Times are in seconds. "Before" ran on three busier cores, so it is processor time, which the elapsed time then nearly equalled; its sweep had 131,072 takers. A full block now has 50,000 operations, or 133,000 quotes.

| Block | Before | Processor | Elapsed | Roofline | Ratio | Undo before | Undo, elapsed |
|---|---|---|---|---|---|---|---|
| All switches due | 5.8 | 2.7 | 0.90 | 0.26 | 3.5 | 5.7 | 0.91 |
| All expiries due | 3.7 | 1.7 | 0.67 | 0.11 | 6 | 3.2 | 0.58 |
| Sweep | 5.2 | 2.4 | 1.81 | 0.34 | 5 | 4.6 | 0.70 |
| Displacement of 940,000 | | 2.1 | 1.57 | 0.32 | 5 | | 0.58 |
| Eviction, and sealing a million refunds | 7.0 | 3.5 | 1.68 | 0.29 | 6 | 3.5 | 0.58 |
| Cancels | | 0.30 | 0.19 | 0.025 | 8 | | 0.11 |
| Withdrawals | | 0.42 | 0.35 | 0.046 | 8 | | 0.23 |
| Ladders, all trimmed | | 0.52 | 0.34 | 0.05 | 7 | | 0.14 |
| **Withdrawals and the eviction** | | 5.1 | **2.27** | 0.34 | 7 | | 0.61 |

The roofline counts no instruction but SHA-256. It takes 23 ns for each random cache line (10 for a closure, 7 more for an evicted bid, 22 for a withdrawal), 0.13 ms for each new MiB, and 58 ns for each
compression: 3.1 million for the accounts, 10.4 million for their controls, and 5 million for the refunds. What can run in parallel is divided by four. That of an undo is 0.12 s, or 0.27 s with the switches.

**The targets of 1 s and of three times the roofline are missed.** The profiles are flat now. Due switches, expiries and every undo fit in 1 s, unless the block is also full of withdrawals (1.29 s).

| Measure | Before | After | Target |
|---|---|---|---|
| Live heap of the full state | 2,223 MiB | 1,809 MiB | |
| Allocated by the eviction | 1,807 MiB | 809 MiB | A node of 4 GiB; no whole node was measured |
| Encoding its snapshot of 1,011 MiB, processor time | 1.5 s | 0.46 s | |
| Restoring it, with about 2 s to validate and hash a genesis of 3 million allocations | 13.3 s | 7.0 s | |
| `BenchmarkCrash`, one trade key: median and p99 | | 118 and 153 ms | 80 ms, **missed** |
| The slowest of 28 blocks in `standard`, on two cores | 1.80 s, on another day | 1.24 s | 2 s |
| `bench replay` of 50 blocks of `large`, two cores, thousand operations a second | 546 to 689, median 645 | 511 to 608, median 575 | No slower, **missed** |
| Its peak memory | 1,060 to 1,090 MB | 858 to 921 MB | |

The replay figures are nine alternating runs each of a recording by release 5461ec3, whose hashes all match. An earlier series of three had medians of 590 and 570. The new build also has the other changes of
rules version 5, but its profile suggests the sparse lists: a balance is now two dependent loads, and an account's second market moves its list. `BenchmarkCrash` gives every bid its own level and every operation its own trader,
and a seventh of its time was the search in a ladder of a million levels. The independent test below followed up on both. The batch closure, the deadline trees and the sparse lists were timed together.

## What failed

- **One prefetch for each maker, three makers ahead, did almost nothing.** The profile put 130 ns on each prefetch instruction: a lone one that misses the TLB stalls like a load. They overlap only in
  short loops. Batches of 32, together with parallel page faults and fewer takers, took the sweep from 3.6 to 2.5 s of processor time.
- **The first sparse layout had the owner, the balance handle and the order list in separate arrays.** Merging them saved four cache lines for each closure. We expected a large gain for the sweep, and
  measured none (3.5 and 3.7 s). The due switches went from 2.6 to 2.2 s.
- **We blamed growing slices, but the cost was page faults.** A buffer of the exact size faults just the same, so now every core writes a part of it first.
- **Deferring a maker's settlement to a parallel pass** was rejected on paper. A taker that was itself just filled forces the pass to run, so the most expensive block would stay serial.
- Batches of 12 operations instead of 32 made no measurable difference to `bench replay`.

## Limits

- A sweep, and many small displacements or cancel-alls, run on one core, because each operation depends on the one before. They miss the target.
- Nothing bounds the number of balances but accounts times assets. Listings need such a bound, since dust can fill them.
- A displacement visits every market, and a replace copies two arrays with an element for each market. Both are small at 16 markets.
- A fork that replaces one of these blocks with another costs the undo and the block.

## Independent test

### What held

A compiler overlay set every task length, chunk length and threshold of the concurrent paths to at most 8. Under `-race` on four threads, that build passed the recorded hashes of rules versions 1 to 4,
the reference models with their forks and snapshots, and the tests of the book and the payouts. Six simulations gave the same report with it as the ordinary build on one thread. 24 simulations in `standard` and 12 in `fast` passed. The simulation found each of its 27 planted bugs.
Ten blocks of `BenchmarkFullState` had the same checksums before and after the first two changes in the table below.

### What broke

- A panic in a worker ended the process, although a background replay recovers from one. `ProcessInParallel` now raises it in its caller.
- A whole node with a million levels of dust spent 45% of its time in the price feed, 31% in the collector and 12% on its blocks. No benchmark of `Apply` includes the feed.
  It still reads every level of a side that is too thin, in every block. A total for each page of a ladder would end that.

### Speed

Elapsed times varied by a factor of 1.5 between minutes, so the builds ran **at the same time**. Samples of `perf record -e cpu-clock` in the matching loop, without page faults, then repeated within 3%.

| Change | Measure | Before | After |
|---|---|---|---|
| A ladder defers the updates behind its best level, and applies them in order | `BenchmarkCrash`, median and p99, with the next two rows | 108 and 137 ms | 78 and 108 ms; the target of 80 is **missed** |
| `isLogged` reads only the last 64 entries; a taker compares with the ladder's first rank; keys of two words are hashed in registers | Samples in `bench replay`; 5,410 before the sparse lists | 6,430 | 5,830 |
| The allocator keeps its lowest empty slot; a deposit sums the fees of one asset | The same | 5,830 | 5,550 |
| All three rows | 100,000 quotes in `BenchmarkRequote` | 110 ms | 99 ms |
| The feed prefetches levels, reuses their memory and sums them once | `BenchmarkDustLevels` | 176 ms, 36 MiB | 75 ms, none |

`bench replay` now has a median of 1,048 thousand operations a second, against 964 before the sparse lists, in six pairs whose ranges overlap: it has fewer page faults. `BenchmarkCrash` now lowers each price,
since a level that leaves and returns costs nothing. The most expensive blocks did not change measurably, and the list of deferred updates adds 67 MiB to what an eviction allocates.

Prefetching in a sliding window of 2 to 16 operations, as before the batches, gained nothing. Nor did a second bitmap in place of the Merkle tree's list of dirty words.

### Memory

`scripts/bench-full-state` ran once in `fast`, with 3 million accounts of 8 trade keys, a million orders and over 300,000 queued payouts. Both nodes, the ledger and the driver shared three cores.
The nodes peaked at 3.48 and 3.62 GiB, near the runtime's limit of 3.5 GiB; the second was also backfilling its history. They fell 1,800 blocks behind and had not reached the eviction, which allocates 0.9 GiB.
**So 4 GiB is not shown for the eviction or for a start from a snapshot.** The script now waits for the node before it reports.
