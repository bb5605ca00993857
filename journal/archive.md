# Archiving, pruning and old data

**Problem.** A replica grew by 260 MB a day at two million orders a day, and nothing could free space. Old statements, audits and new mirrors
replayed from the genesis, which extrapolates to hours after three years. [The manual](../docs/archive.md) describes the result.

## Who reads the archive

| Option | Result |
|---|---|
| A pruned server answers 410, and every reader learns the archive's location | Not built. Nodes, peers' backfills, receipts, launches and old programs would each need a second path, and a setting. |
| The server reads the segment, checks the block against its own header, and serves it | Chosen. No reader changed. A check needs no producer key, so a handover of that key does not affect it, and it excludes signed orphans. |

A block's hash does not cover its signature, so the stored header now includes the signature. Pruning completes the unsigned records of earlier releases.
A node compared its genesis with the start *block*, so an outage of the archive would have kept every node from starting. It now reads the header.

Snapshots reach nodes the same way, through `/v1/archive/`. A URL that the ledger announces would let it direct the nodes' requests. A node reads them from the URL that each endpoint uses, because
its configured ones end when the replicas move (ARCHIVE-1).

## The index of the files

Segments end by size, because a fixed count of blocks is either tiny or gigabytes. One list of all segments would grow by thousands of entries a day in `fast`.
So a page covers 65,536 heights, and a height names its page. Empty pages are written too, so that a missing page is always an error.
A segment's name is only its first height, so a lost page can be rebuilt without listing the store.

A writer finds its end from the pages. Trusting `latest.json` would have truncated the index after the loss of that one file, and hidden the only copy of the pruned blocks.

## The expired index

A ledger answers `sequence_consumed` both to a repeated transaction and to a conflicting one. Gateways and direct senders told them apart by the index.
With an expired index they would have reported an executed deposit as refused, and its sender would pay twice.

| Option | Result |
|---|---|
| Search the archive after each miss | Not built. Most misses are new transactions, so the live path would depend on the archive. An untrusted index also proves no absence. |
| Keep the ids of transfers forever | Not built. It is unbounded, at up to 500 a block. |
| Mark each lane's first sequence number in each generation of the index | Chosen. A miss is conclusive if the number is unused, or a retained mark is not above it. |

A fork can move a transaction from a generation's first two blocks into the generation before it, so those marks do not count in the oldest generation.
Generations are key prefixes, so one range deletion expires one. Deleting random ids would read every block again and rewrite every table.

## The parallel audit

The replay is only half of an audit's time; the audit's own books are the other half, and depend on all earlier blocks. So ranges from certified snapshots alone could
at best halve it. The archiver therefore also saves the audit's state. A range counts only if the digest of its first state equals that of the state which the earlier
blocks produced. That trusts nothing, and gives the same report without any code that merges reports. Its costs: a release that changes the checks archives its states again, and
an audit with declared outages has other books, so it is sequential.

## Measurements

Real processes ran on ten virtual cores of a busy machine. The two chains had 15,000 and 150,000 blocks (0.5 and 5.2 days) at two million orders a day,
100 signers and 40,000 traders, with a retention of 6 hours. The longer one has 1,063 MB of blocks; its archive has 337 MB of segments, 49 MB of snapshots and 141 MB of audit states.

| Median of alternating runs | 15,000 blocks | 150,000 blocks |
|---|---|---|
| Restart of a replica, 5 runs | 0.22 s | 0.21 s |
| New mirror serves the head, 5 runs | 0.56 s | 0.23 s, and all headers 1.6 s later |
| New node is live, 3 runs | 1.2 s, with 450 blocks after its snapshot | 2.2 s, with 1,000 |
| Statement of 10 pruned hours in one replay, 2 runs | 9.4 and 10.9 s | 10.0 s |

One day in one replay took 17 and 19 s, so a node with a small state now replays the parts between snapshots in parallel, from whole segments.
It then took 5.6 and 5.1 s, and the 10 hours 2.7 to 4.6 s on both chains. The ledger's processor time fell to about a tenth. Two cores would still need over 10 s for a day.
The audit of the longer chain took 227 s on one core and 37 s on eight, once each, with identical reports. It peaked at 165 and 614 MiB.

In `fast`, three replicas, two signers, a mirror and an archiver ran for 160 s at 27,600 signed transactions a second, with a retention of 10 s. Each server pruned about 250 times.
`chain/` stayed at 21 to 27 MB, `index/` at 17 to 32 MB, and the mirror at 10 to 18 MB, without preallocated logs. `raft/` stopped growing only in the last sample, at 214 MB.
Memory levelled off at 470 MiB for a replica, 350 for a signer, 160 for the archiver and 125 for the mirror.

## Two ages and two cores

The first chains were too short for a day's statement on both, and their heads had different distances from a snapshot. The second pair had 30,100 and 301,100 blocks (1.0 and 10.5 days)
at the same load, each 100 blocks after a node's snapshot. The machine had 32 cores and a load average of 55 to 190, so the processor time is the better figure.

| Medians of alternating runs: wall time, processor time, bytes read | 30,100 blocks | 301,100 blocks |
|---|---|---|
| Restart of a replica, 15 runs | 0.14 s, 0.14 s, 5.2 MB | 0.12 s, 0.13 s, 3.8 MB |
| Restart of a node, 15 runs | 0.32 s, 0.45 s, 24 MB | 0.35 s, 0.48 s, 25 MB |
| New mirror serves the head, 15 runs | 0.27 s, 0.24 s, 3.8 MB | 0.30 s, 0.25 s, 4.7 MB |
| New node is live from another's snapshot, 15 runs | 0.37 s, 0.48 s, 7.3 MB | 0.34 s, 0.46 s, 7.6 MB |
| A day's statement from a new gateway, which also verifies meanwhile, 3 runs | 22 s, 28 s, 105 MB | 24 s, 29 s, 116 MB |

An earlier series of five runs, at the highest load, had 0.30 and 0.38 s for the mirror, and 0.44 and 0.52 s for the node. The new node was not elected, so it signed nothing.
From the archive alone, a node replays up to 4,700 blocks at any age: 4,000 took 6.3 s, and 1,720 took 2.3 s.

Two background tasks still grow with the age. A mirror has all headers 0.1 and 2.3 s after the head. A node replays every skipped block, which is what ends its trust in the snapshot, so it stays.
But a new node also refused old statements until then, which is hours after three years. The reason was memory, and not trust: the node already answers from a snapshot of the same threshold.
So a node whose snapshots have at most 8 MiB now replays statements beside the verification. A larger state still waits, and so does the lookup of an old transaction by its height.

A day's statement of 57,214 lines took 18 s on a gateway with two cores, because it left one idle.

| Change | Gain by itself |
|---|---|
| A gateway with two cores replays on both, and yields after each block | It uses up to 1.5 of two shared cores, in place of 1.15. The median status request takes 3 to 6 ms meanwhile, in place of 1.5. A signer still leaves one core free. |
| One signature for each segment, whose hashes link the other headers | 10% of the profile |
| Records and transaction ids only for the account | From 9% of the profile to 2% |
| No queue between the replay and the statement | About 3% of the profile |

In three alternating runs, the old version took 17.8 to 19.0 s with 19.9 to 21.2 s of processor time, and the new one 10.5, 14.5 and 14.8 s with 15.8 to 17.8 s. The files were identical.
Three later runs took 9.5, 13.1 and 13.6 s. **That misses 10 s.** Other programs shared both cores. Two free ones would need at least half of the processor time, which is 7.2 to 8.9 s; that was not measured.
A period that starts just before a snapshot adds up to 15%. Of the remaining time, 79% is the exchange's own replay. Its state hash (27%) cannot be skipped, because heartbeats are compared with it.

A longer run in `fast` had 29,900 operations a second for 400 s, with up to 50 in a transaction, and each server pruned over 630 times. In the last 150 s, a replica stayed at 276 to 316 MiB, a signer at 339 to 351,
the archiver at 146 to 167 and the mirror at 90 to 104. `chain/` stayed at 14 to 18 MB, `index/` at 7 to 8 and a signer's directory at 68 to 70.
`raft/` stayed at 212 MB for the last 70 s, but still held tables from five minutes earlier. So the log alone was given 80,000 entries of 135 kB, which are 5.6 hours of such blocks.
It grew from 340 to about 650 MB, because point deletions free nothing until a compaction reaches them. With a range deletion after every 256 entries, it stayed between 177 and 303 MB.

## What failed

- The first version recognized an earlier release's header record by the wrong length, so it pruned such blocks and then refused their archived copies. Its unit test shared
  the constant. A directory written by the binary of 5461ec3 showed it.
- The first short retention pruned nothing for minutes, because no block after the replica's own snapshot can go. That snapshot is now also due in each quarter of the retention.
- One range for each core would have exhausted a large machine's memory, since each range holds the whole state.
- A new node verifies every block that its snapshot skipped, and at first replayed no statement meanwhile. [The second measurement](#two-ages-and-two-cores) ended that for small states.

## Independent test

A model combined the archive with moves, a [handover](producer-handover.md#independent-test) and full disks, on real processes with four signers and a retention of 4 to 10 s.

| Found | Fix |
|---|---|
| A snapshot's certificate needed only the signature of some past producer key, so an archive with a retired key could falsify a statement. | The certificate's block must be the ledger's. An endpoint that has such a key and also forges the header is still believed. |
| The archiver accepted a retired key's blocks. | It learns the handovers from its last block and from the stream. |
| The archiver stopped once all replicas had moved. | It follows the signed list. |
| A mirror exited on a full disk, without an earlier alert. | It waits for space. It ends its streams meanwhile, because its keepalives would retain the subscribers. |

These passed: a replica that joins after pruning; a restore from a pruned mirror and the archive, after moves and a handover; and the directories of 5461ec3, whose pruned blocks came back unchanged.
With every disk filled during pruning, blocks continued, only orders and deposits were refused, and the archive and the audit had no error.

A second test covered the changes of [the second measurement](#two-ages-and-two-cores), with three replicas, two signers and a retention of 10 s in `fast`. It found no loss and no wrong answer.

- **Raft log.** It kept every retained entry and the vote through 3,000 simulated power losses; a range that was one entry too long failed that test. On real processes, SIGKILL of the leader or of all replicas, and a follower 500 blocks behind, changed none of seven sampled blocks, and the audit had no violation.
- **Statements.** A proxy stalled a new gateway's verification. Its replayed statements equalled those of a complete history, and those equalled the files of bd576128. The five accounts had maker and taker fills, ladders, a stop, swaps, transfers, refunds, a trade key and a key rotation.
  The periods included a handover, the snapshots' own times and an open end. The result was the same after a SIGKILL, and when the verification ended meanwhile. That gateway's peak was 127 MiB, with a snapshot of 0.1 MB.
- **Damage.** The log named a segment that was missing, empty, truncated, shortened, signed by another key, or had a false body or last signature. A false signature of an earlier block is ignored, because the hashes authenticate that block.
- **Moves.** After all three replicas had moved, a gateway with only its list of replicas started from an archived snapshot.

Reading the code found ARCHIVE-2, and that gateway's log showed ARCHIVE-3.
