# Signature exchange: all-to-all against collectors

## Problem

A batch needs 71 of 100 signatures in one place before the next block, while any 29 nodes are dead, slow, cut off or lying, including nodes that fail
at that moment. Sending every signature to everyone does that with certainty, but takes 9,900 messages and 7,000 verifications a block. That is little for one
node on its own machine. It decides whether 100 nodes keep up when they share a machine, and it grows with the square of the set.

## Options

| Name | Signatures go to | Verify and submit | Commit |
|---|---|---|---|
| Everyone | All 99 peers, with the attestation in the same message | All 100 | `4db4518` |
| Broadcast | The same | 8 drawn from the block hash | `259c3ba` |
| **Collectors** | 8 drawn from the block hash | Those 8 | `b041365` |

Broadcast is a lower bound for all-to-all with staggered submitters: it leaves out the timers by which the other 92 would take over.

Not built: one collector with a timeout and a fallback. The timeout must be shorter than a block and longer than a slow round trip, and an acknowledgement
from the collector can be a lie. Choosing collectors by their heartbeats fails too, since a liar and a node that died a second ago both look healthy.

## Measurement

`kaldera scenario run` with 100 node processes on one otherwise idle 8-core machine. The trace is `steady` with `--traders 2000 --resting-orders 1000 --transfers-per-block 10 --fork-share 0`, so nearly every block
seals a batch. The variants are those commits' changes applied to `d98ae4c`, run alternately with seeds 1, 2 and 3. "29 failed" is 10 killed, 10 silent and 9 sending wrong signatures. CPU is the
sum over all nodes, replay and history included. Latency runs from the block's publication to the batch's admission; with 75 samples a run, the table gives the median and the maximum.

| For one block, no failures | Collectors | Broadcast | Everyone |
|---|---|---|---|
| Messages | 1,160 | 9,900 | 9,960 |
| Payload, MB | 1.49 | 2.59 | 2.61 |
| Verifications | 560 | 560 | 7,030 |
| Submissions | 8 | 8 | 100 |

8 cores, 300 ms blocks, 80 blocks a run:

| Failed | Variant | CPU ms a block | Median ms | Maximum ms | Withdrawal p99, blocks |
|---|---|---|---|---|---|
| 0 | Collectors | 904, 865, 755 | 58, 54, 43 | 152, 153, 91 | 1, 1, 1 |
| 0 | Broadcast | 1306, 1090, 1048 | 103, 83, 78 | 249, 184, 178 | 1, 1, 1 |
| 0 | Everyone | 1673, 1373, 1306 | 88, 67, 63 | 294, 198, 156 | 1, 1, 1 |
| 29 | Collectors | –, 916, 899 | –, 74, 70 | –, 248, 171 | –, 1, 1 |
| 29 | Broadcast | 1293, 1201, 1173 | 143, 126, 132 | 557, 541, 229 | 2, 2, 1 |
| 29 | Everyone | 1587, 1621, 1486 | 161, 172, 150 | 478, 533, 263 | 1, 2, 1 |

2 cores (`taskset`), 1 s blocks, 30 blocks a run:

| Failed | Variant | CPU ms a block | Median ms | Maximum ms | Withdrawal p99, blocks |
|---|---|---|---|---|---|
| 0 | Collectors | 1545, 1414, 1066 | 477, 376, 214 | 738, 806, 366 | 1, 1, 1 |
| 0 | Broadcast | 1682, – | 668, – | 1199, – | 1, – |
| 0 | Everyone | 2093, 1604 | 602, 592 | 1223, 1064 | 2, 1 |
| 29 | Collectors | 1384, 1129 | 376, 246 | 668, 424 | 1, 1 |
| 29 | Broadcast | 1446, – | 542, – | 1033, – | 1, – |
| 29 | Everyone | 1356, 2048 | 564, 931 | 777, 2078 | 1, 2 |

A dash is a run that never produced a block, because the devnet started with one peer missing. Waiting for those used up the time for the last 2-core runs, so that table has
fewer than three runs a row. Two more alternations of the 8-core case on a busy machine also put Collectors first: with 29 failed, medians of 96 and 60 ms against 173 and 111, and 209 and 165.

Taken apart, on 8 cores without failures: verifying on 8 nodes instead of 100 saves 260 to 370 ms of CPU a block, and sending to 8 instead of 99 saves another 230 to 400.
**Wrong guess:** Broadcast should have been the faster all-to-all. Without failures it is slower than Everyone, probably because the first of 100 nodes to finish beats the first of 8.

## Choice and its price

Collectors wins on messages, bytes and latency, and on CPU in every pair of runs but one. It gives up certainty: if all collectors are faulty, the batch waits one block for a recovery round.

| Collectors | 1 | 2 | 4 | 6 | 8 | 12 |
|---|---|---|---|---|---|---|
| With 29 of 100 faulty, one late batch in (computed) | 3.4 | 12 | 165 | 2,509 | 43,355 | 20 million |

Four would meet a p99 of one block with almost no margin. Eight is one late block in 36 hours of the worst tolerated failure. The draw is by weight, because the threshold bounds the faulty weight and not the number of faulty nodes.

## Smaller decisions

**Attestations.** With collectors, attestations became most of the traffic. The first version visited all peers every 2.5 s, at block arrival. On 2 busy cores that made 2,641 messages a block in all. Sending
4 a block, and the rest only after 1.5 s without a block, made 1,267 (903 against 859 ms of CPU; one run each). At 3-second blocks all 9,900 attestation messages are still sent, but no longer while signatures are in transit.

**Verification.** `go test ./internal/cosign -bench CollectBatch`, one collector's work on one batch, three runs:

| Case | ms |
|---|---|
| Each signature verified singly | 4.0, 3.9, 3.9 |
| One batch verification | 2.5, 2.6, 2.2 |
| 29 invalid signatures arrive first and make the batch verification fail | 6.4, 5.6, 5.3 |
| The same senders again, now verified singly and apart | 3.8, 4.0, 4.2 |

**Recovery asks before it submits.** A stalled batch is often in the mempool already, waiting for the transfer cap. A recovery collector first reads custody's pending sequence number, so such a block costs 8 small requests and no verification.

## What remains

A profile of 100 nodes on 2 busy cores put signing, verifying and attesting at 4% of the CPU and peer connections at 17%. The Go runtime's monitor thread and scheduler took 32%, history 13% and replay 10%. At about
9 ms for each node and block, 100 nodes did not keep 300 ms blocks on 2 cores, and no change to this exchange could make them.
