# A ledger with 250 ms blocks in four regions

## Problem

The `fast` profile has five replicas in four regions, and 250 ms for a payout. With emulated round trips, a lost leader stopped the chain for 2.2 s.
The leader was whichever replica had won the last election, and followers published a block only after its commit notice. One leader verified every signature.

[The manual](../docs/ledger-replicas.md#leadership) describes the result. The decisions are in `internal/ledgersim/replication/consensus`.

**Method.** `bench traders --regions` with 24 signers, 4 gateways and 1,000 calls a second, for 12 s, in memory and without bandwidth limits. It had 11 cores of a machine whose
load average was 35 to 65. Figures are single runs unless a list shows more. Simulated figures are from 200 seeds.

## Failover

The timeout is 0.5 s. It rises to twice the round trip to the leader, or to that round trip with twice its recent queue, but not above 1 s.
The profile selects it, and not `--block-interval`, so a quick test network on a busy machine keeps 1 s.

An election and its first block take four round trips to a majority. Without region A those are 600 ms from D, and 880 ms from B or C. So the winner matters more than the timeout.
All followers now campaign one tick after the timeout, and the tie goes to the one nearest to a majority. Only that first campaign is deterministic, because fixed turns can livelock.

| Fault | Simulated time to the next block: median, p99 | Longest gap between blocks: before | After |
|---|---|---|---|
| The leader is killed | 992, 1,034 ms | 2,273 ms | 1,094, 1,023 ms |
| Region A is cut off | 1,299, 1,336 ms | 2,308, 2,220 ms | 1,848, 1,417, 2,104, 1,311 ms |
| The leader's disk hangs | 936, 1,065 ms | Not run | Not run |

A gap includes up to 250 ms before the fault. The runs are of successive commits, and only the last of each row is of the final code.
In the run of 2,104 ms, C won. By the logged times its timeout was 1 s, probably after one late pong. The floor was then twice the peak round trip, and now counts the path itself once.
A follower whose timeout is longer now also answers, at that timeout, the request that it had ignored. The first version had the better candidate repeat its request, which worked for only 300 ms.

A leader still needs 1 to 2 s to notice that it has lost its majority. Shortening that would let a burst on its inbound link unseat it (G7).

**Slow disks.** A leaky bucket counts the ticks with a pending write, and followers report its peak in their answers to heartbeats.
The leader hands over only to a follower whose peak is below half of the limit, so a stall of all disks causes no election.

## Placement

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Who measures? | Each replica reads `TCP_INFO` of the connections that carry a signer's credential. | Reports by the nodes: a new message that old nodes lack. The arrival of signatures shows only the present leader. |
| What is the cost? | The round trip to a majority plus that to a threshold: A 150, D 170, B 230, C 300 ms. | Their maximum, which is nearer to the truth in `fast`, but not in `standard`. |
| What stops one liar? | The leader is charged for the threshold less the heaviest seat, and a candidate for the threshold plus it. Each move then lowers the true cost. | A plain quantile. In `standard`, A and B together have 71%, so one seat decides it. |
| What stops flapping? | A gain of 10 ms and 10%, for 3 s, or for 60 s if the candidate has led before. | One long delay, which would leave a distant leader for a minute after each election. |
| What saves the mempool? | The old leader sends it to the successor afterwards, as ordinary submissions. | Sending it first, which needs a pause in admission. |

On real processes a handover from D to A took 186 ms until the successor led, and 412 ms until the last follower served. The simulation bounds the gap between blocks by 600 ms.

## The commit path

In `fast`, replicas send their acknowledgements to each other, and a follower applies Raft's commit rule itself. With the leader in A, the simulation publishes
in D, B and C after 37, 42 and 77 ms. The notice arrives after 105, 110 and 145 ms. Two arguments had assumed that only a leader commits:

- **Reads.** A follower can publish an entry above the leader's commit index. So the leader answers a read with its last index. In `standard` that would make a query wait
  up to a second for a full block, to save 40 to 75 ms of 3,000. So that profile shares no acknowledgements.
- **Resuming (G8).** A follower could receive a delayed entry and a forgotten acknowledgement after it has reported its log. So when all replicas answer, a resume
  waits until each has left its group, which takes up to 9 s. This was found by reading, and has a scripted test.

The pause after a commit was half of the interval, which gave a median gap of 296 ms without region A. It is now an eighth in `fast`, and the median is 250 ms.

With placement and shared acknowledgements, the median of `batch_admitted` was 141 ms and its maximum 196 ms, and all payouts took 1 block. Order p99 was 600 ms and withdrawal p99 770 ms.
Before, 3% of the payouts took 1 block, with 1,040 and 1,580 ms. The two changes were not timed apart on real processes, because without placement the leader is random.

The sync of `chain/` stays. It follows the publication, and without it `chain/` could lack published blocks after a crash, when an operator deletes `raft/`.

### Signing during the commit

These are computed times from a block to a threshold of signatures beside the leader, without processing.

| Leader | With the commit notice | With shared acknowledgements | Signing during the commit |
|---|---|---|---|
| A | 150 ms | 80 ms | 80 ms |
| D, without region A | 300 ms | 235 ms | 150 ms |

It was not built. It gains nothing on a healthy network, and after the loss of a region the target is 2 blocks. It would need a second kind of signed block, which every reader must keep from traders.

## Admission

A temporary generator sent 30,000 signed transactions a second through four followers, one of them behind a mirror. 2,000 of them were ladders of 200 quotes.
The replicas had 100 streams of signers, and received 50 copies of each custody batch.

| Code | The leader's cores | Operations a second in blocks | Median gap | Custody's batch, median |
|---|---|---|---|---|
| Before | 2.33 | 317,000 | 312 ms | 60 ms |
| Followers verify, and an entry is compressed once | 1.12 | 422,000 | 252 ms | 27 ms |
| Also concurrent copies of a batch are verified once | 1.07 | 419,000 | 251 ms | 25 ms |

Before, signatures were half of the leader's profile, and four compressions of each entry 5%. Followers now use 0.9 cores instead of 0.6. They cannot screen duplicates, so a resubmission costs them a verification.
The leader still spends 36 µs a transaction, with the ladders and the streams included. The gain of the last row is within the noise.

With 9.6 MB a second of incompressible filler for 10 s, the gaps were at most 284 ms, custody's batch took at most 54 ms, and there was no election. That run had no real signers.

## Checks

The fault simulation now also has handovers and slow disks. Seeds 0 to 199 passed, but seed 1133 stalled. With one replica down, the other two left Raft in turns, each
after 6 s without a leader, and waited for the dead one's answer. That period was fixed, so they never overlapped for long enough. It is now random when it repeats.
Seeds 1100 to 1349 then passed. The planted bug of fixed election turns was no longer found within 200 s of seeds, so a plant of the fixed period replaced it.
Three replicas of 5461ec3 were replaced one at a time, and the leader was paused after each step. Blocks continued in every mixture.

## What remains

- After an election without region A, followers serve 330 ms after the leader, and their connections to it are new.
- With blocks of about 0.8 MB, compression delays the first byte by 9 to 25 ms, and the followers publish after 130 ms.
- A deposed leader with an uncommitted block replays from its snapshot, and a snapshot pauses the leader. Neither was timed on a large state.
- Nothing here ran with 100 real signers, on real disks or on limited links.

## Independent test

Unless noted, each figure is one run of `bench traders --regions --profile fast` with 12 signers, 4 gateways and 113 calls a second, on three cores of a busy machine.

**No published block was lost.** Five replicas and five nodes ran behind proxies that delayed and stalled single connections. In turn the leader was killed, paused, wiped or given an old disk,
two replicas got old disks, three were rebooted, and all lost power, also with an old disk or together with the nodes. In 20 faults without forks, no replica showed two blocks at one height and no node rolled back.
The audit found no violation there, in 19 faults with forks, or in 22 in `standard` during which the replicas of 5461ec3 were replaced. No node halted. A power loss here was SIGKILL and a deleted watermark, so no unsynced write was dropped.

| Case | Longest gap between blocks | Order p99 in the worst region that is not cut off | Failed calls |
|---|---|---|---|
| Region A cut off, before the first fix below | 1.4, 1.9 s | 4.7, 3.3 s | 0 |
| Region A cut off | 1.2, 1.2, 1.4 s | 1.9, 1.9, 2.2 s | 0 |
| The same with forks in 20% of the blocks, beside a build | 2.0 s | 3.7 s | 0 |
| The same with blocks of about 768 KiB; payouts took up to 8 blocks | 1.6 s | 3.3 s | 0 |
| Region C cut off | 0.26 s | 0.36 s | 0 |
| The leader killed, with forks in 10% | 1.1 s | 2.0 s | 0 |
| The leader paused for 4 s, with forks in 5% | 1.5 s | 3.5 s | 0 |
| 29% of the signers killed, with forks in 5% | 0.27 s | 0.49 s | 0 |
| A filler with 3.4 MB a second and 8 signers; payouts took up to 4 blocks, and there was no election | 1.3 s | 2.3 s | 0 |

**What broke**

- A gateway called itself stale after three intervals, which is shorter than an election. Its clients then tried the other gateways, the lost region's among them, and stayed in another region.
  That limit now has a floor of 3 s. A gateway that alone loses the ledger therefore keeps its clients for 3 s instead of 0.75.
- A read of the chain got 503 if the leadership ended during its confirmation, also in a handover. That can explain a start of the benchmark that failed in `GetAttachment`,
  because the first handover comes at that time. The replica now repeats the confirmation.
- The benchmark read the final chain through a proxy that stayed with a replica of the lost region.

**Not fixed**

- A node leaves a silent replica only after 2 to 3 s, in either profile. That is the 3.5 s of the paused leader.
- In one of three runs with forks in 30% and both replicas of A paused for 2 s, blocks came up to 5.7 s apart for 35 s, with three changes of leader and an order p99 of 18 s. No call failed or was wrong.
  The machine lost up to 28% of its processor time to its host in the other two, which is a suspect and no proof.
- The filler's rows miss their targets. On three cores they do not show what a real network would do.
- The planted bug "fixed election turns" was replaced by one with another cause, so no planted bug shows that the simulation still finds a livelock of deterministic campaigns.
