# Prefetches that arrive, and stops off the serial path

## Problem

With a full book of stop orders, the most expensive block of `standard` took 2.24 s, above the 2 s of G6. Nobody had run that book in `fast`, where it took **5.7 s** against a target of 1 s.
Replay of `deep` had also lost up to 13% since be2e2760.

No rule was added to bound a block. Fills, cancels and switches must complete in their block, a distant bid must not keep a better one out, and the limit must hold after every block.

## Method

    go test -c -o replay.test ./internal/core/replay
    GOGC=50 taskset -c 0-3 ./replay.test -test.run '^$' -test.bench 'FullState/stops' -test.benchtime 1x -profile fast
    GOGC=50 taskset -c 0-2 ./replay.test -test.run '^$' -test.bench Crash -test.benchtime 1x -profile fast -trade-key-count 1
    kaldera scenario generate deep --seed 7 --blocks 40 > deep.jsonl && kaldera bench record deep.jsonl deep.recording
    taskset -c 0,1 kaldera bench replay --recording deep.recording

The machine was a virtual AMD EPYC (Zen 4) with a load of 30 to 230 on 32 cores, and equal blocks varied by half. So compared builds ran **at the same time**, and small changes were judged by their share of
`perf record -e cpu-clock` samples. Each block time is one run. Eight blocks with stops had the same checksums in bd576128 and 0394e6f9.

## Most prefetches were lost

The profiles showed loads that waited for lines that had been prefetched. A small program read random ranges of 1 GiB in huge pages, with 25 ns of work for each line. These are ns for each range, medians of seven:

| Prefetch | 1 line | 3 lines | 8 lines |
|---|---|---|---|
| The range is already cached | 25 | 73 | 203 |
| `PREFETCHT0`, one range at a time | 202 | 301 | 448 |
| `PREFETCHT0`, 32 ranges in one loop | 69 | 210 | 585 |
| Plain loads, 32 ranges | 73 | 156 | 376 |
| **`PREFETCHT1`, 32 ranges** | 75 | 148 | 283 |

A lone prefetch blocks on its page walk. A burst of `PREFETCHT0` is worse than loading, presumably because the processor drops what its first-level miss buffers cannot hold.
`dense.PrefetchQueue` therefore collects a stage's addresses, and one loop of `PREFETCHT1` issues them. Intel and arm64 were not measured, and arm64 keeps its instruction.

## Changes

| Change | Its own gain |
|---|---|
| Buy stops are in a ladder, so a displacement no longer updates the trigger tree. Many changes rebuild that tree by a filter, without sorting the removals. | That update was 1.95 of the 4.5 s of a block of displacements. With the next row, the block took 3.3 s. |
| The queue, still with `PREFETCHT0` | **None.** `deep` fell from a median of 343,000 operations a second to 313,000. |
| `PREFETCHT1`; Merkle buckets are marked dirty in batches; the allocator's word is prefetched | `deep` rose to 377,000, and the displacements took 2.1 s. Both bitmaps had missed the cache, with 11% of a sweep's samples, and now have 2%. |
| Event lists jump to their final size | A sweep allocates 630 MiB instead of 920. |
| Huge pages for 6 GiB of the heap instead of 3 | Not separated. A first write takes 0.12 ms a MiB instead of 0.86. |
| A sweep reslices the priority cache instead of moving it, and a long undo drops it | `cached_sweep` from 2.5 to 1.5 s, and its undo from 1.4 to 0.7 s |
| The searches of a ladder's batch advance together | The ladder's share of the displacements' serial samples, from 34% to 22% |
| Free levels are prefetched 16 at a time | The lone prefetch had 6% of the serial samples of `BenchmarkCrash`. |
| The decoder checks `DefinesOperation`, and lists the transactions that are not only data | These had 1.5% and 3% of the serial samples. |
| `ReadDepth` reads many levels on every core | `BenchmarkDustLevels` on three cores: 70, 43 and 53 ms before, and 36, 28 and 34 after |

## Results

| Book of stop orders, s | Before | After | Target |
|---|---|---|---|
| `standard`, two cores: the slowest block | 1.51 of 36; 2.24 on a busier day | **1.20** of 96: withdrawals, with every switch due | 2 |
| `fast`, four cores: displacements and an eviction | 4.5 to 5.7 | **1.5 to 2.1**, and 2.9 at a load of 227 | 1, **missed** |
| A sweep or swaps of the whole book | 2.2 to 2.6 | 1.2 to 1.6 | |
| Withdrawals and a full eviction | 2.3 to 2.7 | 1.2 to 2.1 | |
| Every switch is due | 1.2 to 1.6 | 1.0 to 1.7 | |
| An undo | 0.7 to 1.2 | 0.4 to 1.3 | |

The lower figures after the change are from a quieter minute than any before it. In `fast` the live heap after a block, with its events and its undo record, was at most 2,751 MiB. No whole node was measured.
`BenchmarkCrash` on three cores had a median of 93 ms and a p99 of 154, beside 121 and 217 before, so **80 ms is not shown**.

| Thousand operations a second, two cores, median and range | be2e2760 | Before | After | With 200 markets |
|---|---|---|---|---|
| `large`, 12 runs | 754 (669 to 810) | 726 (629 to 789) | 746 (644 to 843) | 768 (663 to 835) |
| `deep`, 9 runs | 441 (281 to 507) | 406 (297 to 463) | 444 (293 to 512) | |

## Roofline

A fill of a sweep waits for five random lines and two ranges of three lines. By the table above that is 0.4 s for a million, on the one core that matches. Page faults and a quarter of the hashing
bring it to 0.5 s, so a sweep is 2.5 to 3 times from the limit of this design, and its serial profile is flat. An eviction takes 3 to 4.5 s of processor time, so four cores alone would need about 1 s.

Reaching 1 s needs the makers' balances, id entries and account lists to be updated on other cores, with a check for each taker that was itself just filled. That is not built.

## What failed

- **A software pipeline**, in which each stage works one batch of 8 or 4 operations ahead of the next, took 6% and 10% more samples than whole batches of 32. It is in "Try a software pipeline for the prefetch stages".
- **Prefetching a ladder page's neighbours** only moved the miss to the table of pages.
- **Not built: a lazy `FindWorst`.** It would take the ladder out of the benchmark's displacements, but a trader can force the same flush with a FOK order.

## Independent test

A second author found no divergence. Random traces had books of up to 50,000 orders, and single blocks with up to 16,689 triggered stops, 11,823 trimmed orders and 8,793 displacements.
One state replayed each trace directly, one first applied and undid one or two shuffled blocks at every height, and one was restored from a snapshot of that at every second height.
A third of the last two's blocks ran on one core. That harness is not in the repository. It failed in block 20 when the earlier miscount of a side's orders was planted.

| Check | Result |
|---|---|
| Hashes, order events, trades and depth of the three states | Equal, and one trace also under the race detector |
| Blocks that 5461ec3 built under rules versions 1 to 4, and bd576128 under version 5 in both profiles, without listed markets | The same hash after every block |
| arm64 under qemu-user 7.2 | The same hashes, and the tests of `dense`, `book` and `merkle` pass. |
| An issuer with up to 9,007 asks, and an `orders_max` of 50,000 | No other market lost an order until the issuer was down to its 62. |
| Five node processes with that flood, 25 forks in 92 blocks, a killed node, and a wiped one that fetched a snapshot | All 460 attestations agree, and the audit passes. |
| The CLI on six nodes: fees of a stopped signer, listing, delisting, stops, swaps, key rotation and cover | Each worked across a fork of depth 2 and a SIGKILL of every node. Both audits pass. |
