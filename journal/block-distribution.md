# Getting blocks to 100 nodes

## Problem

Under the large workload a block is 1.4 MB. On 100 two-core machines in three regions, delivery averaged 297 ms while applying
the block averaged 47 ms, so distribution, not replay, is the largest stage between a block and its payment.

## Options

| Option | Layout |
|---|---|
| Direct | Every node streams from the ledger's producer. |
| Mirrors | One 4-core mirror in each region verifies and stores each block, and serves 29 to 36 nodes. |
| Peer relay (c2f3dad, reverted in 811cf3a) | One node in each region streams from the producer. A node forwards a block from memory to at most six others as soon as it has checked the header. |

Method: one run of `large --traders 50000 --resting-orders 25000 --burst-share 0`, 30,000 operations a block, on the cluster of
`docs/performance.md`. Every 40 seconds all nodes restarted with the next option. The figures are each node's mean `deliver`
stage over the last 8 blocks of a window: block timestamp to arrival, so they include about 30 ms of production and any clock
offset. The 71st node is the one that completes the threshold.

| ms, three windows | Median node | 71st node | Slowest node |
|---|---|---|---|
| Direct | 384, 306, 343 | 446, 342, 398 | 691, 534, 678 |
| Mirrors | 220, 259, 255 | 253, 334, 335 | 328, 476, 430 |
| Peer relay | 171, 197, 184 | 191, 228, 205 | 290, 329, 273 |

The audit of the whole run found no violation. A node's CPU use varied more between windows (11 to 26%) than between options.

We had expected the relay's two extra hops to lose. It won by 60 to 130 ms at the 71st node. Our explanation is fan-out: a mirror
writes 36 copies, 50 MB, through one network link, and a relaying node writes six.

To test that we ran mirrors in the relay's own tree, which needs no new code because a mirror can follow a mirror. That
experiment failed: a machine had been lost, the sampler waited on it, and its windows slid across the restarts and gave negative
differences. We discarded it, so the explanation is untested.

## Choice

Mirrors, although they are slower.

- The gain is 2 to 4% of a block interval and changes no payout's block. With mirrors, every withdrawal outside a fork took one
  block, up to the highest load that we could submit.
- The relay puts other operators on the path to the threshold. A dead or slow inner node delays its whole subtree until a
  500 ms timeout, and 29 such nodes are the normal case that the system is built for. We measured it only with every node healthy.
- Its tree was laid out by region by a script. A real one needs a topology protocol and repair.

If blocks grew tenfold, the relay would be the first thing to bring back.

## Raising the load

Same cluster, mirrors, 300,000 traders and 100,000 resting orders.

| Offered operations a block | In blocks | Block to mempool, p50 and max | Withdrawals |
|---|---|---|---|
| 120,000 for 20 blocks | All; 3 submissions overran their block | 839 and 1,159 ms | 933, all in 1 block |
| 240,000 for 10 trace blocks | Blocks of 2.4 to 9.9 MB, 5.8 MB on average: about 125,000 operations | not recorded | 513, all in 1 block |

We expected settlement to break first. Submission did: one generator that signs and sends in order got about 42,000 transactions a
second into the ledger, which used 1.5 of its 8 cores. We did not try several generators. At 120,000, delivery averaged 576 ms
and applying 103 ms (both with the set-up blocks), and a node used 58% of one core, so delivery is the next limit.
