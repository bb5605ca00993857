# API reads

**Problem.** A node on two cores with 1,000,000 resting orders must answer book, balance and order reads at 5,000 a second with a p99
under 10 ms, and the reads must not delay its signatures.

**Method.** `scripts/bench-api` starts a ledger with 3 s blocks, three nodes and a million traders, and loads the node that is pinned to two
cores. All three signatures are needed, so any delay of that node would show in the audit's payout latency. The generator is open-loop and checks each
response. Its timer adds to every latency: `/v1/status` takes 7 µs in the node and shows as 1.2 ms at 480 requests a second.

## Result

Quiet 8-core machines, 120 operations a block, periods of 21 s. The two commits ran at the same time on two machines, not alternately, and differ also
in other work on the node. Read figures are those of the slowest of the four routes.

| p99, ms | Before tuning (0c35be7) | After (2d5f76d) |
|---|---|---|
| Reads alone | 2.6 | 2.0 |
| 5,000 subscribers alone | 221 | 150 |
| Reads, with the subscribers | 158, 215, 132 | 7.9, 5.0, 8.7 |
| Subscribers, with the reads | 270, 376, 199 | 222, 203, 179 |

Applying and signing a block took 1.17, 1.46 and 1.23 ms without load and 1.18, 1.06 and 1.07 ms with it. All 446 withdrawals were paid in the next block.

We expected the size of the state to be the difficulty. It was not: reads alone met the target in the first version, and at 480 requests a second every route's median is within 0.5 ms
of its median on a small devnet. The tail came from the fan-out to subscribers ([streams.md](streams.md)).

## Handlers

In a profile under load, system calls took 45% of the node, handlers with their encoding 23%, and the rest of huma 9%. No handler stood out, so only three were changed.
`go test ./internal/server -run - -bench Routes -cpu 2`, alternately, without the socket:

| Change | Route | Before, µs | After, µs |
|---|---|---|---|
| Cache the encoded book for each block (4afea82) | Book | 53, 47, 50 | 8.7, 7.7, 7.8 |
| Answer for an open order from the state alone (4afea82) | One order | 16.9, 16.3, 15.9 | 15.9, 15.3, 14.4 |
| Reuse Pebble iterators within a response (a742eae) | A page of payouts | 1,756, 1,747, 1,459 | 1,707, 1,333, 1,426 |

The second change matters for the tail, not the cost. The lookup had queued for the one history worker, and in three loaded runs its p99 was 1.4 to 2.3 times that of the other reads;
now they are equal. None of the three changed the node's total CPU time under load: 22.6 s before and 22.5 s after.

The costliest route is a page of 100 attestations, at 2.2 ms, because it signs them. The rate limit charges it five times as much for each item as other lists.

## A lock instead of a copy

Reads take the chain's read lock, copy at most 1,000 items or levels of a side, and render after releasing it. So they wait while a block is applied. That is invisible at
1 ms a block. At 30,000 operations a block it takes about 43 ms of every 3 s, which is more than 1% of the time and so sets the p99:

| 30,000 operations a block, with bursts of three times that | p99, ms |
|---|---|
| Book, which the cache serves without the lock | 14 |
| Balances, open orders, one order | 29, 29, 33 |
| The slowest of those, with 100 subscribers (two periods) | 60, 68 |
| Those subscribers, from the block's timestamp | 651, 442 |

Both targets are missed at that load. Payouts still took 1 block (334 of 334). Removing the wait needs either a second state, which doubles the memory and the replay,
or a versioned one, which puts a cost on every operation before the signature. Neither was built: signing is the main job, and the median stays at 0.5 ms.

A later profile at that load put the streams' delay at about 70 ms for the ledger to produce and deliver the block, 65 ms to apply it, and 40 ms to render the
updates, nearly all for the few busiest accounts. None of the three was changed.

## Reads from the undo log

The state was versioned all along: a block's undo log has every balance and order that it has overwritten. Since 3b7ec20 the goroutine that applies
a block answers the waiting account reads after each 512 operations, as of the parent block. It starts no further read after 0.1 ms. Handing over the
lock instead would make the block wait for readers that have no core.

`scripts/bench-node DIRECTORY BINARY reads`: 5,000 requests a second for 21 s during `large --seed 46`, alternating on two cores of a quiet machine.

| p99, ms | 979d1d4 | 89ee9bb |
|---|---|---|
| Balances | 25.9, 22.6, 14.5 | 8.5, 5.0, 7.0 |
| Open orders | 26.0, 22.5, 14.5 | 8.3, 4.9, 6.9 |
| One order | 28.7, 24.1, 15.9 | 9.5, 6.2, 8.0 |
| Book, which never waited | 6.3, 5.3, 5.5 | 3.1, 2.6, 3.1 |

The book's 3 ms show roughly what the cheaper history gave every route; this change was not measured alone. The slowest requests still take 28 to 94 ms.
Reads wait while the state is hashed, other state routes for the whole block, and history routes until it is indexed.

## Memory

Of a live heap of about 520 MB with 1,000,000 orders, the state takes 280, the genesis's allocations 107 and recent history 65. Go's collector doubles that.
Two nodes of one network at 30,000 operations a block, each on two cores of a busy machine and loaded alternately with 5,000 reads a second:

| | `GOGC=100` | `GOGC=40` |
|---|---|---|
| Resident after each period, MiB | 1,095, 1,364, 1,526 | 926, 1,205, 892 |
| Peak, MiB | 1,634 | 1,263 |
| CPU-seconds | 15.1, 14.7, 17.0 | 16.0, 19.8, 17.7 |
| Applying and signing a block, ms | 80, 78, 84 | 63, 186, 85 |

The lower setting costs CPU in every period, and we could not tell whether it or the machine caused the period of 186 ms.
