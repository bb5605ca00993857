# Lag, partitions and load on 100 machines

## Problem

Suspension, posted signatures, the relay and ledger replication had met their targets with a simulated clock and on loopback.
Neither has round trips or a link that fills. [Performance](../docs/performance.md) describes the machines and commands.

## Method

Process faults came from a script on each machine that followed the trace by ledger height. Partitions and the destroyed machine
were real, except that the joiner's peers were blocked through `faults.json`. To save time, up to six networks ran on the same
machines and shared each 100 Mbit/s link. The healthy figures, the partitions and the load runs had the machines alone.

## Runs

| Commit | Networks | Run | Slowest payout, blocks |
|---|---|---|---|
| Just before ee1ef7a | 6 | `slow-30`, `slow-36`, `slow-minimum-set` | 3 |
| The same | 6 | `slow-30-3x` | 8 |
| The same | 6 | `slow-30-10x` | 29 |
| The same | 6 | `slow-leave` | 1 |
| 0fa5865 | 6 | `refund-storm-slow` | 41; the audit reports that block as a miss of P2 |
| 0fa5865 | 6 | `refund-storm-suspended` | 40 |
| 0fa5865 | 6 | `slow-restart` | 7; it was 19 on loopback before resume points |
| 0fa5865 | 6 | `steady` with 16 split forks | 3; 1 outside forks |
| 0fa5865 | 6 | `withheld-signatures` | One node was asked and named all 30. **Failed:** 7 withdrawals after the fault were late |
| 0fa5865 | 6 | `joiner-without-peers` | Invalid: the script skipped the `kill` line |
| c802e4c | 1 | Healthy, then peers split in two and in three | 1, then 2 |
| c802e4c | 1 | A region cut off from the ledger and the first region | 1 |
| c802e4c | 1 | The leader's machine destroyed, then replaced | 1; no gap between block timestamps above 3.5 s |
| da7c08c | 1 | `large`, 35 nodes throttled to 2% | 1; block to mempool rose from 0.5 s to 2.1 s at worst |
| d98a8d3 | 3 | `joiner-without-peers` with 99 signers | 2 |
| d98a8d3 | 3 | `withheld-signatures` | Passed |
| d98a8d3 | 3 | `slow-30` | 3 |
| f7072b3 | 1 | Healthy | 1; block to mempool p50 117 ms, at most 191 ms in 38 batches |
| f7072b3 | 1 | Every peer link cut | 2 |
| f7072b3 | 1 | The leader's machine destroyed | 1; no gap between block timestamps above 3.5 s |

In the failed run, that network's ledger changed its leader in the second in which another network submitted 20,000 refunds over the
same links. A new leader has an empty mempool. We infer that this delayed the 7 withdrawals. It led to the load runs below.

## What the new routes and replication cost a healthy network

Block to mempool was p50 119 ms and at most 243 ms in 65 batches. Release 979d1d4 had 101 and 240 ms, with one producer, mirrors and
uncapped links. The time starts at publication, so it omits the commit, which took a median of 89 ms. A node's CPU rose from 1.2 to
2.1% of a core to 2.2 to 2.5%, including its start.

## Where 1-block settlement breaks

We had guessed at the apply stage. It is the replicas' links.

| Commit | Replicas' links | Operations a block | Slowest withdrawal, blocks | Slowest block to mempool, s | Raft terms after the first |
|---|---|---|---|---|---|
| da7c08c | Uncapped | 120,000 | 1 | 1.2 | 0 |
| da7c08c | Uncapped | 240,000 offered | 1 | 1.5 | 0 |
| da7c08c | 100 Mbit/s | 5,000 | 1 | 1.6 | 0 |
| da7c08c | 100 Mbit/s | 10,000 | Not recorded | 15 | 7 |
| da7c08c | 100 Mbit/s | 20,000 | 3, at half the block rate | 21 | 14 |
| d98a8d3 | Uncapped | 120,000 | 1 | 1.2 | 0 |
| f7072b3 without 193f1cb | 100 Mbit/s | 7,500 | 2; 150 of 611 late | 4.6 | 1 |
| f7072b3 | 100 Mbit/s | 7,500 | 2; 51 of 611 late | 4.5 | 0 |
| d98a8d3 | 100 Mbit/s | 10,000 | 8 | 21 | 3 |
| d98a8d3 | 100 Mbit/s | 20,000 | 17 | 47 | 0 |

Two changes came from this.

- A probe downloaded the whole head block to verify its height, from each of three replicas, just when delivery was slow. Since 8a19e68
  it gets the signed header. We found this by reading and did not measure its gain alone.
- [Pacing](ledger-congestion.md) (193f1cb) keeps the ledger near its block rate. It did less here than in its own harness, which had no
  whole nodes: at 10,000 there were still elections. Nodes now fall behind a ledger that keeps going, so payouts above 7,500 take longer
  than before, and 10 healthy signers were suspended. We kept it for the result at 7,500, and because each election loses the mempool.

Not built: passing blocks down a tree of peers, so that a replica sends a few copies instead of 36. That would remove this bottleneck.
