# Forks on a replica's link

**Problem.** At the peak of `fast`, a block is 264 kB after compression, and a follower sends it to 30 nodes in 50 to 65 ms. A fork of two blocks sent three blocks at once.
Its head reached the gateways 670 to 750 ms after its timestamp, against 170 for another block. Forks are 5% of the crash's blocks, so they decide its p99.
Replacements already travelled as differences, but only as shards, which start at 768 KiB.

| Option | Judgement |
|---|---|
| Send the copies one after another | Computed. A threshold needs nearly all signers of three regions, so it gains 7 ms. |
| Let a region's signers pass the block on | Not built. It would gain about 35 ms in every block, but needs a third way of delivery, with its own repair. With 25% of the weight dead, a batch takes two blocks either way. |
| Compress each block with its predecessors as a dictionary | Not built. Senders' addresses dominate a block, and two blocks share too few of them to save the time that the dictionary costs. This is an estimate. |
| **A difference from the orphans that the same stream carried** | Chosen. The stream's reader rebuilds the block, so gateways, mirrors and signers gain alike and the delivery engine is unchanged. |

The first version computed one difference for each block, from the orphans of the first stream that needed it. A stream that had seen only one orphan could then spoil it for all.
Streams now share a difference only if they have the same orphans.

In one run each on separate machines, the replicas had sent a fork's head after 290 to 320 ms instead of 490 to 510. The machines differed, and the earlier leader needed 130 ms to build the fork instead of 45,
so about 110 ms of that gain is this change's.

## Independent test

A randomized run made 197 forks, often consecutive, and 24 splits, with blocks on both sides of the thresholds for compression and for shards. 18 streams of a replica and of two chained mirrors, half of which
were slow and kept resuming, read 11,352 blocks. Each equalled one of the ledger's, and no stream failed. On real processes, mirrors of this release and of 5461ec3 followed each other through forks and the ledger's upgrade.
