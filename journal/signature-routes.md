# Paying through partitions and lag

## Problem

With a healthy threshold a payout took 1 block. When the nodes were split 36/64, or a region lost the ledger, payouts stopped
although a threshold was running. With 30 slow nodes they took 11 to 142 blocks.

## Method

`go test ./internal/replica -nodes 100 -v` at 9b8bf4e: 100 replicas and the ledger on a simulated clock, with 200 ms blocks, no
network delay and one withdrawal a block. Each variant changes one line. Figures are the worst latency in blocks.

## What each route gains by itself

| Removed | Fault | Without it | With it |
|---|---|---|---|
| Posted signatures | Peers split 36/64 | Unpaid after 100 blocks | 2 |
| The mempool check at 40% of the interval, so posts follow a missed block | The same | 3 | 2 |
| The relay | A third is cut off from the ledger and its region | Unpaid after 100 blocks | 1 |
| Relayed calls only | The same | 1, but that third's heartbeats stop | 1 |
| | One node reaches the ledger | 14 | 5; 1 with 3 s blocks |
| Forwarded signatures only | A third is cut off, with silent links | 2 for 11 of 208 withdrawals | 1 for all |
| | Each node lacks 40% of its links | 2 | 1 |

We attribute the 5 to the single node's relay budget, which is counted in seconds, not blocks.

A healthy network posts and relays nothing. It pays one account query for each node and block with a batch. In `steady` with 100
processes on 32 cores (22 blocks of 1 s, start included), the host used 134, 136 and 138 CPU seconds, against 123, 124 and 146
without the check, the relay and [resume points](restart.md).

## Suspension or a fixed threshold

| Slow nodes, intervals a block | Second miss of one batch (20 nodes) | Two misses in a row (chosen) | First miss | Fixed threshold of 64 |
|---|---|---|---|---|
| 30 or 36, 1.5 | 4 | 3 | 3 | 1 |
| 30, 3 | 8 | 8 | 6 | 1 |
| 30, 10 | 29 | 29 | 20 | 1 |
| Last of 20,000 refunds, worst phase (10 nodes) | 43 | 42 | Not measured | Not measured |
| Nodes that can take the coins | 71; 64 during a full suspension | The same | The same | 64, always |

The fixed threshold is the fastest by far, and pays a 36/64 split in 1 block too. It is a venue's choice
(`threshold_basis_points` 6300, `suspension_basis_points` 0), not the default: a coalition of 64 then needs no visible
suspension first.

The design's rule waited for the second miss of one batch. At 1.5 intervals the first batch completes before that, so the count
restarted, and a storm sealed in the suspension's own block took 43. Counting across batches fixed it.

Suspending at the first miss is faster still for very slow nodes. We kept two, which meets the targets: one overloaded block in
which 64 to 70% of the posts arrive would cost correct operators 200 blocks of fees. We did not measure how often that happens.

## Other choices

- **Learning that a batch is in the mempool.** A notice from the collectors would cost 792 messages a block, and one liar could
  suppress the posts. Nodes ask the ledger.
- **Who assembles.** All nodes at once would upload 100 copies of a storm. The drawn collectors go first, and the rest only if the
  next check fails too.
- **Noticing a missing block.** A timer that expects the next block polls forever on a stopped ledger, and header announcements
  cost messages when all is well. Attestations already carry each peer's height.
- **Which branch a peer may deliver.** We planned to accept a higher `Branch`. During a split fork both branches are signed and
  either may win, so only a longer one counts.
- **Older nodes** close a connection on an unknown message, so the handshake negotiates the version.

## What went wrong

- Every node resubmitted the batches behind an outstanding suspension with a fresh backoff in each block, and the ledger verified
  each copy before refusing it. The test at 10 intervals took 10.9 s, 86% of it in that verification. Trying only the first
  such batch, from its drawn collectors, made it 1.6 s.
- A signer had one slot for each batch. An invalid direct share then hid its valid post, while the state counted the post and so
  named nobody. Simulation seeds 183 and 338 led to this. Each route now has its own slot.
- Excusing a fork's blocks in the stall count also skipped their recovery round (found by the simulation, 1 seed in 70).
- A post that a ledger restart dropped was repeated only after 3 blocks (also the simulation). A reconnection repeats it.
- With two sources of blocks, a stalled stream can deliver an orphan whose replacement is final. That looked like a fork of a final
  block, which halts a node. A block of an older `Branch` is now refused instead.

## Limits

Faulty peers can use up a node's shared relay budget. Each peer's reserve then still covers ordinary load, but no block above 256 KiB.
