# Scenarios on real processes

The simulation checks the logic with an ideal clock. Scenarios check what it leaves out: processes, sockets,
disks and CPU time. The design question was how the runner paces blocks; most failures were about that too.

## Results

Each row is one run with 100 node processes on one machine, seed 1, and no violation. The 8-core machines ran
nothing else. The 32-core machine was shared, at load averages of 30 to 175. Latency is in blocks.

| Scenario | Commit | Cores | Interval | Result |
|---|---|---|---|---|
| `steady` | 10871c8 | 32 | 3 s | 192 withdrawals, 4 forks: p50 1, p99 2, max 3. All 185 that no fork touched took 1. The same with 25 nodes |
| `steady --wait-for-finality` | 10871c8 | 32 | 3 s | p50, p99 and max 3. The same with 25 nodes |
| `refund-storm` | 0ed9621 | 8 | 3 s | 20,000 refunds in 40, no unused slot. Competing withdrawals waited up to 41 |
| `refund-storm-zipf` | 0ed9621 | 8 | 3 s | 20,000 orders became 5,511 refunds in 12 |
| `refund-storm-forks` | 7df3c70 | 32 | 3 s | 44; all 4 late blocks lie in replacement branches |
| `refund-storm-no-priority` | 2d5f76d | 8 | 3 s | 43; waiting deposits took 3 |
| `refund-storm-sell-off` | 5e48d16 | 32 | 2 s | 20,000 evicted in steps over 83 blocks; slowest refund 26 |
| `lagging-nodes` | 2d5f76d | 8 | 1 s | 29 slow: always 1. 30 slow: up to 11, never two idle blocks in a row; healthy nodes held the threshold again after 29 blocks, and 93 signers remained |
| `lagging-nodes-groups` | 0ed9621 | 8 | 0.5 s | 2,270 withdrawals, all in 1, through 16 rotations |
| `signer-rotation` | 2d5f76d | 8 | 3 s | 2,000 transfers paid with the dead leaver's signature, 3,000 in 6 full blocks; 7 of 7 replays refused |
| `signer-rotation-forks` | 0ed9621 | 8 | 3 s | One rotation through 5 forks, which cost 2 blocks |
| `signer-rotation-consecutive` | 0ed9621 | 8 | 3 s | 6 rotations; every withdrawal in 1 |
| `signer-rotation-resize` | 5e48d16 | 32 | 1.5 s | 100 to 25 to 100 in 40 rotations; every withdrawal in 1 |
| `signer-rotation-lost-key` | 0ed9621 | 8 | 3 s | Every withdrawal in 1, also when the new key's signature was needed |
| `all-failures` | 2d5f76d | 8 | 3 s | The drop's 20,000 refunds in 40. One later refund took 56; see below |
| `quorum-loss` | 2d5f76d | 8 | 0.3 s | Up to 6,825 payouts waited; none lost, no node removed. Payouts resumed in the first block with a threshold |
| `crash-recovery` | 2d5f76d | 8 | 2 s | Slowest withdrawal 6, during an outage; 1 whenever a threshold was up and no fork interfered |
| `faulty-signers` | 5e48d16 | 32 | 1.5 s | Every withdrawal in 1. 74 nodes met invalid signatures, 11 a failed snapshot; all 100 halted at the theft |
| `verify` | 2946bc1 | 32 | 2 s | 13 min 47 s |

Two results show limits of the design:

- In `all-failures` the leaver's bond left the collateral one block after the drop, which evicted one more bid.
  Its refund queued behind 20,000 others while 30 nodes lagged. The audit attributes its 16 late blocks to the missing threshold.
- The first block after a long outage need not be full. Sealing stops at 32 outstanding batches, and at a few
  withdrawals a block those are small. `quorum-loss` requires every block after that one to be full.

These runs still failed at 2d5f76d, and were not repeated on the same machines after 8f65de9:

| Scenario | Cores | Interval | Failure |
|---|---|---|---|
| `refund-storm-forks` | 8 | 3 s | 45 blocks, one without a cause: the block after the fork that makes every node evict twice |
| `refund-storm` | 2 | 1 s | 43 blocks; the 29 restarted nodes had not caught up after 10 blocks |
| `lagging-nodes` | 2 | 1 s | 16 withdrawals late with 29 slow nodes; one stall of 2 blocks with 30 |

## Pacing

The runner steps a manual ledger and counts each interval from the previous block. A timed ledger would not let a
line or a fault land at a known height, and a fixed schedule would shorten the interval after a late block.

A short interval compresses waiting but not work. `refund-storm --nodes 30 --block-interval 200ms`, pinned to two
cores of the shared machine:

| Pacing | Commit | Slowest refund, three runs |
|---|---|---|
| Fixed interval | ba82ec8 | 42, 43, 41 |
| A busy block gets 5 µs × events × nodes / cores, at most 3 s | 4210f54 | 40, 40, 40; one block extended in each |

This changed a test's timing after a failure, so its bounds matter. It never gives more than the real 3 seconds, so
it has no effect at the default interval. It applies only with more nodes than cores, depends only on the block's
content, and the report counts each use. It does not help restarted nodes: in five of the six runs some had not
caught up after 10 blocks, and that expectation failed. Lifting the 3-second cap for 100 nodes on two cores was
rejected, because a pass would no longer hold for real blocks.

Lockstep waits for the nodes. With 10 nodes it ran the refund storms at about 65 ms a block, and the fork and
no-priority variants hit their computed bounds exactly (49 and 43), where 250 ms blocks on the loaded machine gave
51 and 45. That is how a logic fault is told from a slow machine, and the Go tests use it. It is not the default,
because it would report one block for a node of any speed.

## What the failures uncovered

| Failure | Cause | Fix |
|---|---|---|
| On 8 cores, the fork and no-priority storms took 46 blocks and `all-failures` (at 1 s) 41 | The eviction block cost each node 373 ms of CPU. A quarter of the profile was `memmove`, and the first nodes' history indexing competed with the others' signing | Indexing presizes its buffers and yields to a mass refund (721e8c7): 200 ms. Refunds are built once (8f65de9): 142 ms. One measurement each, on the shared machine |
| 5 of 20 runs failed with "address already in use" | Wrong assumption: ephemeral ports start at 32768. On those machines they start at 16384 | Read the kernel's range (66161c6) |
| The start hung when a node exited | The runner was waiting for another node's full mesh | Any exit ends the wait (66161c6) |
| The sell-off evicted 19,959 of 20,000 orders in time | Its 75 blocks described an earlier price feed. The current one also follows the buyers' average price, so it needs a whole window | The test was wrong. Its length now derives from the window (83), it also bounds the first half of the evictions, and the feed's author reviewed it (5e48d16) |
| `crash-recovery`: nodes stayed behind after their delay was cleared | The injected delay could not be interrupted, and the scenario's was 15 blocks long | Clearing ends the delay (92bf48a); the scenario uses 1.5 blocks |
| 7 idle blocks had no cause in a random trace | The runner took a node on neither side of a partition for a bridge, but nodes do not relay signatures | A threshold must be mutually connected (a758ba5) |
| `faulty-signers` would pass if no fault were injected | It only expected that nothing changes | It now requires the nodes' metrics to show each fault |
| `verify` left 7.5 GB | 400 history stores | A clean run deletes node data (1dc9d0f) |

Sixteen random traces with 1 to 10 initial nodes, unequal bonds, invalid operations and every standard fault ran at
100 ms blocks without a violation or a hang. No run lost, duplicated or misdirected a payout.

## Workloads

The generator runs no matching engine, so it shares no logic with the code under test. The cost is that it sometimes
cancels a filled order. The exchange rejects 3.9% of `day` (2,012,753 orders, 50,302 transfers) and 0.24% of
`large --blocks 20`, whose million setup orders count too.

All of a trader's lines use one ledger lane. On two lanes, an order would overtake a deposit that waits for the
transfer cap. The cost is that the same deposit also delays that trader's later cancels.

## Processes

Children join the process group of a one-line shell watchdog that kills the group when a pipe from the parent closes.
Linux's parent-death signal was not used, because it is tied to a thread and macOS lacks it. A port is claimed by
holding the UDP port of the same number, so the claim lasts while its node is down and ends with its holder.

## All scenarios at one commit

At 13930bc, on the 32-core machine, up to eight networks at a time. Every run had 100 nodes and passed at its first attempt, with
no extended block. `steady` also passed with 25 nodes, and `verify` in 13 min 45 s. Blocks took 3 s, except in `lagging-nodes` (2 s),
`lagging-nodes-groups` (1 s) and `quorum-loss` (0.5 s). `docs/performance.md` has the latencies. The three runs that failed on 2 and 8
cores were not repeated on such machines.

## Rules version 2

The extension of busy blocks (4210f54) is removed, and a partition no longer counts as an outage. Faults now wrap the node's connections
from outside, in `kaldera scenario node`. A delay in the ledger client would have looked like a stalled stream, so `slow` wraps the block handler.

At f7072b3, `steady` and all 32 fault scenarios passed once, each on its own 8-core machine. Blocks were 2 s apart, or 0.2 to 1.2 s in
the seven longest. The refund storms and five others had 40 nodes, and `quorum-loss` had 30. The last refund took 46 blocks with forks
(43 in an earlier run), 43 without priority and 12 with Zipf owners. 23 fuzz targets ran for one to three minutes each without a failing input.

## A rotation that is sometimes late in lockstep

`signer-rotation --nodes 4 --lockstep` misses its rotation in about one run of ten when four copies share two cores with the race detector.
Its payouts stay exact. With four signers, the rotation needs all three that stay to report no more lag than the leaver last did, and one heartbeat with a lag of 1
postpones it until the next heartbeat.

| Lockstep also waits for | Failed runs |
|---|---|
| Nothing more | 4 of 32 |
| The heartbeats that confirm a due rotation | 5 of 64 |
| Every scheduled heartbeat | 5 of 64 |

The second made every heartbeat reach its block, but some still reported a lag of 1, because the node had learned the ledger's height while it was
still applying that block. [FLAKY-1](bugs/FLAKY-1-heartbeat-before-block.md) has the fix.
