# Passing a block on within a region

## Problem

At the peak of `fast`, 45% of the payouts took 1 block ([time-breakdown.md](time-breakdown.md#fifth-table)). A block reached half of the signers after 133 ms, where round trips explain 42.
It has about 270 kB after compression, and a follower sent 30 copies over one link of 1 Gbit/s. The copies share the link, so all end together, after about 55 ms. The region's gateways wait behind them.

A threshold needs nearly all signers of A, B and D, because those of C are 75 ms from the leader. So a design must not leave any few of them late.

## Options

The times are computed, from a follower's publication to its last signer.

| Option | Time | A faulty forwarder | Verdict |
|---|---|---|---|
| Whole copies | 58 ms | | Before |
| Five signers get whole copies, and each serves four | 20 ms | Delays four others until a timeout, and five late signers miss the block | Not built |
| The same, and the replica still sends every copy afterwards | 20 ms | Delays four others to 58 ms | Not built. It keeps the replica's load. |
| All 100 of the existing shards, divided among the region | 13 ms | Costs nothing, up to half | Not built. It needs 96 messages to each node for each block, and the nodes must agree on who is near. |
| **The replica signs a manifest of its own, whose owners are its near streams** | 12 ms | The same | Chosen |

The replica is the one party that knows who streams from it, and the kernel tells it their round trips. So no node declares a region, and no protocol maintains a group: each manifest names its own.

- **Repair is one whole fetch after 60 ms.** Progress does not extend that, so owners that trickle gain nothing. If over half of a replica's signers are faulty, each block is 60 ms later than before regional shards.
- **The manifest has its own signature domain**, and a node ignores one that does not name it. Otherwise a peer could fill a node's three manifests for a block with those of other regions.
- **A block of 768 KiB or more has both kinds of shards.** Signers behind a mirror, far from a replica, or of an earlier release need the others' shards. That doubles a signer's traffic under a filler.
- **Small blocks stay whole.** The ordinary load's 25 copies take 11 ms.
- **A fork's replacements** go as regional shards too, because the stream's decoder lacks the orphans for a difference. A split's branches go whole, because each has only half of the streams.

## The rest of the path

| Part | Finding |
|---|---|
| Sending a block before its commit | Not built. With the leader in A, the replicas of B, C and D know of the commit within 2 ms of their own sync. Only A's signers would gain, and a threshold waits for B and D as well. |
| Compression | Each call allocated a new encoder of 9 MB, once for Raft and once for the streams. A window that fits the content took a call from 4.5, 5.0 and 4.4 ms to 3.7, 3.4 and 3.5 ms (`BenchmarkRegionalBlock`). A pool of encoders gained as much, but their channels crash tests on a virtual clock. |
| Coding | 0.5 ms at the replica, and 0.5 ms more than a whole block at a signer |
| The commit across regions | Its median is within 10 ms of the round trips in the emulation. Its tail came from [BBR's probes](round-trip-probes.md). |
| Collectors | Left alone. Three are beside the leader, so a signature takes one trip. |
| The block's cut-off | Left alone. The ledger does not know that a batch is due, and a later block delays every order. |

## Measurements

`kaldera bench traders --regions --profile fast --traders 400 --rate 100 --gateway-count 4` ran beside `kaldera bench filler --rate 1050000`, whose incompressible blocks have the peak's 260 kB on the wire.
`tc` with `htb` limited what each replica's public port sent within its region. The signers' links were not limited; their share computes to 4 ms. One machine cannot replay the peak 100 times, so a temporary patch
made each signer sleep for its own 35 to 80 ms before a large block. "After" includes the restarts of BBR, and the pool of encoders that was later replaced.

**100 signers and 1 Gbit/s**, on a quiet 32-core machine, in alternating runs of 28 s. The filler filled under half of the blocks, for an unknown reason, so the table has the 90th and 99th percentile of all blocks. The host delayed the first run before.

| ms after the timestamp | Before | After |
|---|---|---|
| Arrived at half of B's signers, p90 | 133, 111, 109 | 62, 61, 66 |
| At 90% of all signers, p90 | 177, 163, 150 | 98, 98, 99 |
| The same, p99 | 280, 367, 247 | 117, 111, 111 |
| The batch is in the mempool, p90 | 259, 231, 233 | 188, 186, 189 |
| The same, p99 | 294, 310, 273 | 204, 200, 203 |
| Payouts in 1 block | 85%, 91%, 93% | 100% each |
| Withdrawal p99 | 910, 940, 870 | 660, 670, 660 |

**48 signers and 500 Mbit/s**, on 16 cores of a shared machine, with every block filled. Each row is one run, and gives the median and p99. The replicas of A then have 6 signers each, and send whole blocks.

| | Arrived at half of B's signers | The batch is in the mempool | Payouts in 1 block |
|---|---|---|---|
| Before | 100, 173 | 214, 267 | 97% |
| Regional shards alone; C's signers had moved to D at the start | 65, 107 | 189, 269 | 90% |
| Before, again | 98, 135 | 214, 261 | 98% |
| After | 56, 81 | 173, 200 | 100% |
| After, with forks in 10% and 29% of the signers killed halfway | 60, 593 (replacements keep their orphans' timestamps) | 240, 426 | 73% |

No call failed in these runs. So regional shards alone gain about 35 ms at the median, and the tail needed the other change too.
A first run with 100 signers on those 16 cores collapsed after the change, with commits of 400 ms even for small blocks. We suspect other work on the machine; the quiet machine's processor time was within 8% for both kinds but in the delayed run.

**Blocks of about 1.2 MB**, which have both kinds of shards, in two alternating runs with 36 signers. Under half of the blocks were large, so these are the p90. They were at half of the signers after 350 and 203 ms before,
and after 178 and 152 ms afterwards. The batch took 585 and 338 ms, and then 318 and 296. In one more run of the new code with 48 signers, commits took up to 350 ms and payouts up to 9 blocks. We suspect the 16 shared cores, but the old code had no such run.

**A follower encodes the shards while it syncs the block.** With 40 signers and two alternating runs of each kind, B's last write followed its publication after 1 ms instead of 2 or 3, and the batch took 167 and 169 ms instead of 170.
The filler is quick to compress. On separate machines that step took 7 to 11 ms at the peak, and the gain there is not measured.

## What stands in the way

One run of the peak on 125 machines had regional shards and the restarts of BBR, but neither the early encoding nor the larger receive buffers. 87% of the payouts took 1 block, and the batch 233 ms (p99 275).
The clocks had drifted by up to 17 ms, so smaller differences between machines mean nothing.

| Part | Median, ms |
|---|---|
| The block is at half of the signers of A, B, C and D | 115, 96, 139, 96 |
| Applying it, on the median machine and on the slowest tenth | 39; 60 and more |
| A threshold's signatures have reached A (computed from the logs) | 218 |
| A collector verifies them; the leader admits the batch and answers | 4; 6 |

- **The 71st signature is the 71st of 75**, because C's come 35 ms later. So the slowest tenth of the machines decides, and not the median.
- **In about half of the misses, B and D both published 30 to 75 ms late**, while the leader did not. They need the acknowledgements of both replicas in A, one of which lost a fifth of its processor time to the host.
- **Applying a block before its commit** would hide that wait, and gain 10 ms at the median through A's signers (computed from the logs). It was not built: no reader may see that state, and the
  header's signature must stay secret until the commit, or a peer could pass the block off as committed.
- **In the crash**, a quarter of the signers is dead or slow, so C is needed: 137 ms until the block is there, 50 to apply it and 75 back. Collectors added only 5 ms. Delivery cannot bring that below 250 ms.

## Tests

`TestFaultyRegionalOwnersCostNothingUpToHalfAndOneFetchBeyond` has dead, disconnected, withholding, slow, replaying and false owners. The fast simulation sends three in four blocks as regional shards, through all its faults.
