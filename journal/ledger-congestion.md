# Keeping the ledger's leader on a busy link

[ledger-link.md](ledger-link.md) later added classes and pacing to this window.

## Problem

Measured at da7c08c on 100 machines in three regions (round trips of 80, 150 and 220 ms, MTU 60,000). Each region had one replica,
which streamed blocks to about 35 nodes.

| Replica links | Operations a block | Result |
|---|---|---|
| Uncapped | Up to 131,072 | Every withdrawal took 1 block |
| 100 Mbit/s | 5,000 (235 KB) | Worked |
| 100 Mbit/s | 10,000 (470 KB for 36 subscribers: 1.35 s of the 3 s interval) | "failed to wait for pong", and 7 elections in 70 s |
| 100 Mbit/s | 20,000 | Term 16 after two minutes; withdrawals took 3 blocks |

Any trader can cause that load for free. There were two causes:

1. A replica wrote each block to all subscribers at once, and heartbeats waited in the same queue past the election timeout of
   0.75 s. An election ends every stream and loses the mempool, so nodes downloaded three blocks again and senders resubmitted.
2. Nodes took a slow stream for a stalled one, moved to the next replica and downloaded three blocks again, without any election.

## Method

One 32-core machine at a load average of 30 to 77. Three replica processes ran in network namespaces with real TCP (BBR), and `tbf`
capped what each sent. The kernel had no `netem`, so a user-space router between TUN devices added the three round trips. 108
`ledgerclient.Follower`s, 4 ms from every replica, received 36 s of load in transactions of 20 operations. There were no whole nodes,
so no withdrawals, block relay or resubmission. Latency runs from a block's timestamp to its first delivery to each subscriber, and
omits the blocks that never arrived. The harness is not in the repository.

## Options

100 Mbit/s, MTU 60,000, one run each unless noted. A subscriber that keeps up ends at height 12 or 13.

| Option | Operations | Leader contact lost | Reconnections | Final heights | Median latency |
|---|---|---|---|---|---|
| None, 3 runs | 10,000 | Yes | 289 to 421 | 3 to 9 | 1.6 to 2.4 s (maximum 25 s) |
| None | 20,000 | Yes | 525 | 2 to 6 | 5.3 s |
| A alone: send window | 10,000; 20,000 | No | 377; 622 stalls | Not recorded | Not recorded |
| B alone: a node waits for a frame that is arriving | 10,000; 20,000 | Yes | 403; 464 | 4 to 5; 4 to 6 | 2.1 s; 5.4 s |
| A and B | 10,000; 20,000 | No | 11; 46 | 12; 7 to 12 | 2.0 s; 7.9 s |
| Plus C: a third of the window between two pings | 10,000; 20,000 | No | 27; 62 | 12; 7 to 12 | 1.9 s; 7.3 s |
| Plus D: a node waits for a replica one block behind, 3 runs | 10,000 | No | 1 | 12 to 13 | 1.7 to 1.8 s (maximum 2.3 s) |
| A to D | 20,000 | No | 2 | 10 to 12 | 4.6 s |
| A to D | 40,000 | No | 5 | 5 to 6 | 11.8 s |

A to D are commit 193f1cb. At 20,000 the leader's link is about full, and at 40,000 subscribers fall behind. With the inbound
direction capped too and each submission sent nine times, 10,000 and 20,000 caused no election either. At MTU 1,500 and 10,000, the
old code had no election but 190 reconnections, against 1.

**A.** Replicas ping each other every 50 ms. A ping shares the link's queue with the blocks, so a pong acknowledges every byte written
before its ping. The unacknowledged bytes are limited to the measured rate times the round trip plus 250 ms, and at least 2 MiB.
Subscribers acknowledge nothing, so a stalled one cannot hold the window.

**B.** The old allowance followed the size of the last block, so it failed whenever the load rose. A node now also waits, for at most
5 s, while one frame grows by 50 KiB/s.

**C.** The first window was written in one burst, which one pong acknowledged, so the link then idled for a round trip. The simulation
in `send_window_test.go` showed up to 1.1 s of idle time in an interval at 50 Mbit/s, and now none there. The runs above show no clear gain.

**D.** A distant replica receives its entry behind the leader's fan-out. Its nodes saw the new height elsewhere, left after 0.5 s, and
doubled the leader's subscribers. They now wait 1.5 s more if their replica answers and lacks only that block.

Rejected by reasoning, not built:

| Option | Reason |
|---|---|
| Longer election or ping timeouts after a large block | The queue grows with the subscribers, and every failover under load would be slower |
| A fixed rate | It is wrong on every other link |
| The sockets' unacknowledged bytes | A proxy hides them, and a stalled subscriber holds them |

## Costs on uncapped links

| Operations | Median latency before | After | Maximum before | After |
|---|---|---|---|---|
| 1,000 | 149, 137 ms | 157, 137 ms | 0.5 s | 0.6 s |
| 30,000 | 587 ms | 482 ms | 2.1 s | 2.5 s |
| 120,000 | 805, 773, 675 ms | 955, 811, 921 ms | 4.9 s | 7.0 s |

One run at 120,000 after the change ended at height 10, without an election. That is not explained.

From SIGSTOP of the leader to the first delivery of a new block took 5.0 s before and 5.5 and 5.0 s after at 30,000. At 120,000 it took
8.9 and 7.5 s before, and 8.2, 8.5 and 5.7 s after. So both versions miss the 6 s target here. Unlike in
[ledger-replication.md](ledger-replication.md), the load continues and TCP has slow start. Also, nodes whose stream ends at the
election move to the next endpoint, which can be the silent leader. Retrying the same endpoint first gave 6.1 s at 30,000 and 4.4 s at
120,000, in one run each. That is no clear gain, so it was reverted.

## Limits

- On 100 machines the gain was smaller: see [three-regions.md](three-regions.md#where-1-block-settlement-breaks).
- If a link becomes much slower right after heavy load, the window is too large for one block, which can cause an election. An unused
  window halves every 10 s.
- The smallest window takes a whole election timeout at about 22 Mbit/s.
- Submissions, Raft entries, chain copies and query responses are not paced.
- A dishonest endpoint can use B and D to keep a node up to 6.5 s longer before the node leaves it.
