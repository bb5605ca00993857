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

Snapshots reach nodes the same way, through `/v1/archive/`. A URL that the ledger announces would let it direct the nodes' requests.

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

## What failed

- The first version recognized an earlier release's header record by the wrong length, so it pruned such blocks and then refused their archived copies. Its unit test shared
  the constant. A directory written by the binary of 5461ec3 showed it.
- The first short retention pruned nothing for minutes, because no block after the replica's own snapshot can go. That snapshot is now also due in each quarter of the retention.
- One range for each core would have exhausted a large machine's memory, since each range holds the whole state.
- A new node still verifies every block that its snapshot skipped, in the background. That time grows with the chain's age, and the node replays no statement meanwhile.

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
