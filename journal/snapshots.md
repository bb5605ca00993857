# Snapshots and rejoining

## Problem

A node with an empty disk must sign again within 10 blocks (30 s) under the large workload: 1,000,000 traders, 1,000,000
resting orders and 30,000 operations a block, on 2 cores. Replay from genesis grows with the chain, so it cannot meet that.
Writing snapshots must never cost a block, and a false snapshot must never be accepted.

The figures come from four node processes with `scenario prepare large --nodes 4` and `scenario play`, at 3-second blocks.
The measured node was pinned to 2 cores of a 32-core virtual machine whose load average was 77 to 186, so it did not have
those cores to itself.

## When to take one

An interval in blocks alone cannot suit both loads. A block of the large workload took 52 ms to apply in one run and 118 ms
in another, so 1,000 blocks are one to two minutes of replay. An interval short enough for that would rewrite the state
every minute at Kaldera's own load, for nothing. A timer, or measured replay time, would give each node its own heights, and
then no majority attests any one of them.

So the hashed state counts the operations since genesis, and a snapshot is due at each multiple of 1,000 blocks and of
500,000 operations. Under the large workload that was every 12 to 20 blocks.

| Step, large workload | Cost | Where it runs |
|---|---|---|
| Copy the state | Under 100 ms in 14 of 15 cases, and once 350 to 500 ms | The block's goroutine, after its signatures are queued, with no lock |
| Encode, write and sync 46 to 56 MB | 0.4 to 1.5 s | In the background, once the block is final |
| Download on loopback | 0.2 to 0.5 s | Its own connection |
| Decode and rehash | 2.8 to 3.9 s | In the background |

Signing took 0.15 ms a block on average in the same run. The interval costs about 2% of a core, and leaves a replay of
one or two seconds. I did not time other intervals, because that replay is a small part of the total below.

## Whose word to take

The signer set that a returning node has replayed may have left and unbonded long ago, so the attestations are checked
against the authority that the ledger has now. That answer has no proof, so every configured endpoint that answers must
agree that the attesting keys are a majority. A lying endpoint can force a replay and nothing more, unless it is the only
one that answers.

The replica's attestations cover only recent blocks and are not stored. I considered two sources and built the second:

1. The returning node asks every peer for its own attestation. That needs a majority online and their current endpoints,
   which an empty node does not know.
2. Each node announces an attestation when it saves a snapshot and on each new connection, and peers keep them. Any one
   node, such as a seed, then serves the whole proof.

Announcements are not verified on arrival. A key can replace only its own entries, and the node that loads a snapshot
verifies all of them.

## Replay during the fetch

My first design (67ac5c0) kept replaying from genesis during the whole fetch. I expected that to be free, since the node has
two cores and follows whichever finishes first. That was wrong. The log showed a restore of 7 to 9 s, during which the node
applied 50 blocks, indexed their history and wrote a snapshot of them, and then threw it all away.

The second design (f07a065) pauses a syncing node's replay during the restore only. Replay still runs while the node waits for
a peer, so an absent or slow peer still costs nothing. Alternating on one running network, from process start to `live`:

| Run | Replay continues | CPU | Peak RSS | Replay pauses | CPU | Peak RSS |
|---|---|---|---|---|---|---|
| 1 | 19.4 s | 25.1 s | 1,726 MiB | 16.4 s | 17.2 s | 1,212 MiB |
| 2 | 19.5 s | 24.3 s | 1,679 MiB | 13.9 s | 15.8 s | 1,262 MiB |
| 3 | 20.6 s | 28.1 s | 2,060 MiB | 15.3 s | 15.6 s | 1,202 MiB |
| 4 | 22.8 s | 30.3 s | 1,818 MiB | 15.5 s | 16.5 s | 1,211 MiB |

Four earlier runs of the first design took 18.5 to 24.4 s. An empty node now rejoins in 5 or 6 blocks. A restart with its own
snapshot took 12.6 s (one run).

The largest part, 8 to 10 s, is not the snapshot. It is loading a genesis of 108 MB with a million allocations: in a profile,
71% is JSON decoding, which includes 29% for Bech32 addresses, and 9% is building the state. I had not expected that. With
40,000 traders it took 0.5 s, so I left it.

## A slow node that jumps

A running node that needs 1.5 intervals for each block never reaches the head. If loading a snapshot made it `syncing`, it
would never sign again, and 30 such nodes would stop all payouts. The replica's first interface did that. Now a live node
stays live across a jump, signs the batches that the snapshot holds, and never waits for a restore.
`TestSlowNodeKeepsSigningAfterItJumpsToASnapshot` gets a payout signed by a node that applies no block at all.

## Bounds over a long run

Four nodes ran `steady` with 40,000 traders for 12,500 blocks of 30 ms, with 126 forks. From block 5,500 to 10,500 one node
was dead and one was stopped, so nothing could be paid. The table is for a healthy node.

| Height | RSS | Goroutines | Open files | Snapshots | History | Outstanding batches |
|---|---|---|---|---|---|---|
| 1,500 | 91 MiB | 46 | 27 | 1.5 MiB | 36 MiB | 0 |
| 5,500 | 92 MiB | 48 | 30 | 4.6 MiB | 105 MiB | 0 |
| 8,500 | 95 MiB | 44 | 26 | 5.0 MiB | 158 MiB | 36 |
| 10,500 | 96 MiB | 41 | 26 | 5.2 MiB | 193 MiB | 36 |
| 11,500 | 98 MiB | 62 | 37 | 4.9 MiB | 210 MiB | 1 |
| 12,500 | 97 MiB | 63 | 37 | 4.6 MiB | 222 MiB | 1 |

Only the stopped node came back; another process had taken the dead one's port. All 10,787 payouts were paid and the audit
found no violation. The history grows until `api.history_mib_max`.

## Weaknesses

- After a jump, the history backfills on a second copy of the state. With the first design the process then reached 2.3 GiB
  under the large workload.
- The size of a snapshot is not attested. Smaller offers are tried first, and each MiB must arrive within 5 s, so a malicious
  operator can hold one attempt for minutes, or make the node buffer up to 2 GiB if no honest peer offers that height.
- After most of the weight has been replaced, no stored snapshot has a majority until the next one is taken.

## Address decoding: back to a library

A decoder of our own (8facfb4) was the fastest, but it put a second Bech32 implementation beside the library's encoder. The
maintained successor of that library, `btcd/btcutil`, closes most of the gap and also formats three times as fast, which every
API response uses. Three runs each on the busy development machine:

| | Parse, µs | Format, µs |
|---|---|---|
| `btcutil` v1.0.2 | 2.9 to 3.9 | 2.9 to 4.1 |
| Own decoder | 0.5 to 0.7 | |
| `btcd/btcutil` (kept) | 1.3 to 1.5 | 1.2 |

That costs about 0.9 s at the start of a node with a million genesis allocations.
