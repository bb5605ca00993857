# The history store

**Problem.** The API must list trades, orders, deposits and payouts of past blocks, exactly, across forks. The store may
never delay a signature, must survive a full or corrupt disk, and must take 30,000 operations a block on a node with two cores.

A profile of a whole 979d1d4 node over 20 such blocks showed 10.8 CPU-seconds. Pebble's compactions and flushes took 74%,
building the keys 5%, and applying the blocks 7%. A block has tens of thousands of keys that start with a hash, so every
flush overlaps its whole segment, and each record is decompressed, merged and compressed again many times.

## Logs with hash indexes

No query needs the subjects in order: each names one account, market or id. So a record is appended to a log once and never
moved. Only an 8-byte key is sorted: 32 bits of a keyed hash of the subject, and the record's offset.

| Option | Verdict |
|---|---|
| Tune Pebble | Measured earlier (variant A below): 27% less CPU, and lookups three times as slow |
| Ingest ready-made tables into Pebble | Not built. It still sorts and encodes whole keys, and holds many blocks in memory for each table |
| Logs for orders and trades, Pebble for the rest | Not built. Two stores, two recovery paths, and 36 candle updates a block remain |
| Map the logs into memory | Not built. A page fault blocks one of two Go processors, which a read system call gives up |
| **Logs for everything** (3b7ec20) | Chosen. The retrying file system and the write markers went with Pebble |

Candles are the only values that change. An open segment keeps its own in memory, a restart recomputes them from its trades,
and closing merges them into files that name the heights that they include, so a repeated merge counts nothing twice.

`scripts/bench-node`, alternating on two cores of a shared 32-core machine at a load average of 28 to 77:

| | 979d1d4 | Logs |
|---|---|---|
| Whole node, CPU ms a block (`large --seed 44`, 32,910 operations a block, 271ba1a) | 934, 947, 847 | 228, 225, 226 |
| Resident memory in those runs, MiB | 756, 807, 823 | 969, 979, 951 |
| Rebuild of 10,000 blocks (`day --blocks 6500 --seed 45`, 89ee9bb), s | 25.2, 27.6, 26.4 | 3.6, 4.3, 3.5 |

The commits differ in much else, but nothing else in them removes work from this path. Of the rebuild's factor of 7, up to 2 comes
from no longer sleeping half of the time (see [load-shedding.md](load-shedding.md)); on another chain its CPU time fell from
33.8, 33.0 and 33.7 s to 6.8, 7.3 and 6.5 s. Indexing now overlaps with the replay, whose own gain was not measured.
A first series gave only 3.6 to 4.8, because the benchmark's ledger made one request for each block.

**Roofline.** A block needs 33,000 transaction ids, at about 0.15 µs of SHA-256 each, and about 5 MB copied into the page cache, at
about 1 GB/s: 10 ms. History takes 55 ms on the busy machine (13 for ids, 27 to encode, 4 to extract, 11 to write), where applying the
block takes 62. It was 430. Removing all of the rest would save another fifth of the node, none of it before a signature, so we stopped.

**What it costs.**

- Nothing is compressed: 166 MiB on disk instead of 138. The budget always counted bytes before compression.
- Fills also name their order, so 32 GiB keeps about 70 days of them at Kaldera's load instead of 85. Closed orders stay at 13.
  Both are extrapolated from 6,500 blocks with three nodes.
- A directory of the old format is rebuilt, not migrated. It lacks bonds, fee claims and order counts, which only a replay yields.
- A `sync.Pool` of encoding buffers was a wrong guess: the collector emptied it between blocks, and regrowing took 15% of the benchmark.

**Retention** used to cut each class to its share even when the total fitted, and could drop a class's only large segment. It now
starts only above the total, takes from the class furthest above its share, and leaves each class half of its share.

## Not solved

- A backfill needs a second copy of the state, and after a snapshot load on an empty disk it replays from genesis.
- A lookup that misses reads one index page in each segment: about 360 at the full 32 GiB, which has not been timed.
- One damaged closed file rebuilds everything.

## The first store, on Pebble

Its treatment of forks and gaps still applies.

### Design choices

These were made on paper. The alternatives were not built.

| Question | Choice | Rejected, and why |
|---|---|---|
| Forks | Non-final blocks stay in memory as sorted keys; only final blocks are written | Writing at once with an undo list needs that list on disk too, for a crash during a fork |
| Gaps | Records are immutable and keyed by height, and candles merge commutatively, so blocks can be written in any order | Updating a payout's status in place would force a backfill to finish before the head is indexed |
| Retention | Keys start with a class and a segment of heights; deleting a segment is one range tombstone | Keys that start with the account need a scan of everything to expire. The price is one seek for each segment in a lookup by id |
| Events for a gap | A private replay from the newest older snapshot | Events are outside the state hash, so a peer's copy could not be verified |
| Attestations | Signed on demand from the stored checkpoints | Ed25519 is deterministic, so storing them adds nothing |

**A full disk.** Pebble 2.1.7 calls `Logger.Fatalf` when a commit or a manifest write fails (`db.go`, `version_set.go`), and by
default on any corrupt block (`event.go`). Either would end the signer. The store therefore gives Pebble a file system that
repeats a failed write until it succeeds, and turns corruption into a rebuild.

**A bug that the full-disk test found.** The first version (aa20719) had a bounded queue between the indexer and the disk, and a
separate bound on the blocks readable in memory. A block that the queue had dropped but that memory still held counted as
present, so it was neither saved nor backfilled. d85d44d removed the queue: the writer now saves from the readable blocks.

### Cost of a large block

`go test ./internal/history -run - -bench Store/30000 -benchtime 60x -cpu 2 -benchmem`: every operation replaces an order,
which makes three keys. Three alternating rounds on a shared 32-core machine with a load average of 40 to 70, so CPU time is
more reliable than the delays. CPU time includes the generation of the events, about 6%.

| Variant | CPU ms a block | Until readable, ms | Lookup of a random id, µs | Allocated, MB a block |
|---|---|---|---|---|
| First version | 415, 408, 408 | 123, 127, 114 | 309, 426, 315 | 126 |
| A: compact level 0 at 16 sublevels instead of 4 | 298, 302, 307 | 121, 126, 119 | 866, 861, 904 | 125 |
| B: compare an 8-byte key prefix first when sorting | 362, 426, 398 | 88, 113, 103 | 314, 457, 389 | 131 |
| C: size the key arena up front | 381, 418, 391 | 105, 120, 115 | 278, 300, 344 | 89 |
| A, B and C | 266, 267, 279 | 86, 84, 77 | 861, 825, 768 | 90 |

The first profile had compaction at 48% and sorting at 11%. B and C are kept (2cb601b); alone, each is barely outside the noise in CPU
time. A (80cf3f7, removed by 0c35be7) saves 110 ms in 3 s, under 4% of a core, and costs 0.5 ms for each lookup. It loses from about 70
lookups a second on. The disk takes 175 bytes for each such operation.

### Cost of a small block

A profile of 100 nodes on one machine gave history 13% of a node, and goroutine wake-ups looked like the cause. So c27675f
woke the writer only for every sixteenth block. Two devnets of 8 nodes with 300 ms blocks ran side by side, for three periods of 24 s:

| Writer | CPU ms of the whole node for each block |
|---|---|
| Every block | 8.06, 8.80, 8.24 |
| Every sixteenth block | 8.25, 8.53, 7.96 |

The guess was wrong, or the gain is below the noise, and a crash would lose more blocks. 7c781ab removed it. In the benchmark
a block of 69 replacements costs 1.0 to 1.6 ms of CPU, compaction included: 0.05% of a core at 3 s blocks.

### Mass refunds

In `refund-storm` with 100 nodes on 8 cores, indexing the eviction block took 95 ms of a node's 373 ms, and the fast nodes' indexing
took the cores that the slow nodes needed to sign. Since 721e8c7 a block that seals 8 or more batches is indexed after the next
block arrives or 1 s has passed. That change's own gain was not measured.

### Sorting

Sorting the keys was 45% of the time to index a large block. Subjects are mostly hashes, so 3736409 first distributes the keys into buckets by their
leading bits. `go test ./internal/history -run - -bench IndexBlock -cpu 2`, alternately, at a load average of about 70:

| ms | Comparison sort | Buckets first |
|---|---|---|
| 20,000 evictions | 24.2, 26.3, 25.7 | 18.4, 16.7, 15.9 |
| 30,000 replacements | 50.9, 50.6, 49.4 | 42.8, 39.5, 43.5 |

For a block of 69 operations we found nothing comparable: in the benchmark, flushes and compactions take 51% and Pebble's memtable 21%.

### Backfill

We suspected that a backfill delays signing on two cores. A node with 1,000,000 orders and `GOGC=40` restored 78 blocks from genesis in 24 s
while it followed blocks of 30,000 operations. Applying and signing one took 81 and 67 ms meanwhile and 52 and 59 ms afterwards; its memory peaked
at 1,304 MiB and fell to 869. That costs no block, so nothing was changed.

## Independent test

A devnet of 5461ec3 was upgraded after a dead-man switch had been set. Its lookup named the account and no order count, and the next switch had its count, also for the old CLI.
