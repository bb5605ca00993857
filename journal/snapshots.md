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
| Copy the state (removed later, see below) | Under 100 ms in 14 of 15 cases, and once 350 to 500 ms | The block's goroutine, after its signatures are queued, with no lock |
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
`TestSlowNodeKeepsSigningAfterItJumpsToASnapshot` gets a payout signed by a node that has jumped and still lags by three blocks.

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

## A snapshot without a copy

On 100 two-core virtual machines the copy took 100 to 1,000 ms of the block's goroutine, on all nodes at the same height.
It wrote 116 MB into new pages, whose first touch is slow there, and the encoder then allocated 72 MB more.

| Option | Verdict |
|---|---|
| Keep the copy's buffers | Not built. It removes the faults, but still copies, and the 116 MB stay live. |
| Copy-on-write chunks | Not built. One large block touches nearly every chunk. |
| Read the live state and overlay the undo records (4256dcc) | Kept. The undo records already hold every overwritten value, so `Apply` does no new work. |

The capture now encodes only the registry and the outbox. After each later block, once its signatures are queued, the
snapshot takes that block's overwritten values. The writer encodes 2,048 records at a time under the read lock and streams
them to the file. A fork above the captured block needs no handling: on every branch, the first modification of a record
overwrites its captured value.

Four nodes followed one ledger side by side for 95 or 96 blocks of the large workload at 2-second blocks, with four
snapshots, `GOMAXPROCS=2`, 8 cores between them and a load average of 14 to 41. Three runs:

| Build, `GOGC` | Capture, sum in ms | Apply, sum in s | Page faults, thousands | CPU, s | Peak RSS, MiB |
|---|---|---|---|---|---|
| Copy (32f692d), 100 | 617, 436, 437 | 5.1, 6.5, 5.1 | 498, 513, 537 | 50.7, 51.4, 47.0 | 1,397, 1,326, 1,258 |
| No copy (b9aa881), 100 | 36, 44, 38 | 5.4, 6.5, 4.9 | 425, 453, 393 | 46.5, 46.4, 41.7 | 1,245, 1,328, 1,214 |
| No copy, 50 | 38, 54, 23 | 5.3, 6.8, 5.1 | 329, 366, 381 | 47.8, 46.7, 42.9 | 1,002, 959, 979 |
| No copy, 25 | 23, 64, 27 | 5.4, 7.4, 5.2 | 306, 307, 322 | 48.5, 49.2, 44.1 | 836, 843, 879 |

A snapshot now takes about 10 ms of the block's goroutine instead of 110 to 150, and the files of all four nodes were
identical. b9aa881 also has the faster address decoder, which explains about 3 s of the CPU time and some of the faults.
The sums show no gain in `Apply`, so this machine cannot say whether the blocks after a snapshot are still slower on the
virtual machines.

## Memory

I expected the copy to be the main cause of the RSS. That was wrong: removing it saved 0 to 150 MiB. The live heap was
516 MB (about 290 of state, 110 of genesis allocations and 60 of history), and the collector's default doubles that. The
state holds few pointers, so a cycle is cheap, and the node now defaults to `GOGC=50`. At 25, `Apply` was up to 14% slower.

More cycles could cost read latency. Alternating 15-second periods with a million orders, 120 operations a block, 5,000 reads
a second and 5,000 subscribers show no difference above the noise, which is as large as the 10 ms target:

| `GOGC` | Balance p99, ms | Stream p99, ms | Cycles | RSS, MiB |
|---|---|---|---|---|
| 100 | 7.2, 15.5, 5.1 | 171, 196, 151 | 2, 2, 2 | 1,121, 1,164, 1,171 |
| 50 | 12.2, 2.8, 4.3 | 221, 116, 142 | 4, 4, 3 | 897, 893, 909 |

## A lying peer

Sizes are not attested, and attesting them would change the message format. But honest nodes offer equal sizes, so the node
waits for more than half of the endpoints and refuses a size far above the median. One rate limit cannot suit every link, so
all peers are tried at 8 MiB/s before any is tried at a lower rate. I considered hedged downloads, which would share a slow
link and need a buffer each. In these tests, on a virtual clock, the liar answers first and has the newest height:

| The peer | Before | Since c1e5329 |
|---|---|---|
| Never reads the request | Held the fetch for the whole hour that it waited: the first write had no deadline | Fetched from an honest peer within 6 s |
| Sends 1 MiB every 4 s | 224 s | Fetched from an honest peer within 6 s |
| Offers 2 GiB | All of it was buffered | Fetched from an honest peer within 6 s |
| Opens four downloads and reads none | The node served nobody else | It holds one slot |

## Loading the genesis

A cache would not help a node with an empty disk, so the decoding itself had to improve. Seconds to load, validate and hash
108 MB with `GOMAXPROCS=2`, alternating; each row adds one change:

| Change | Seconds | Allocated |
|---|---|---|
| Before (86147c6) | 7.2, 7.7, 7.4 | 1,992 MB |
| Own Bech32 decoder, a reserved hash buffer and one map operation for each owner (8facfb4; not timed apart) | 4.1, 4.2, 4.8 | 943 MB |
| A table for the Bech32 characters (85b6d5a) | 4.3, 4.0, 3.6 | 943 MB |
| The backport of `encoding/json/v2`, and a reserved list (fa4267e) | 2.6, 3.0, 2.5 | 453 MB |

Without addresses, `encoding/json` took 2.1 to 3.0 s, the backport 0.9 to 1.2 s and `goccy/go-json` 0.7 s. The last relies on
`unsafe`, and clients decode a genesis that a node sent them.

An empty node's rejoin, alternating on one running network:

| Build | To `live`, s | Of which the genesis state | Peak RSS by then, MiB | Peak with the backfill, MiB |
|---|---|---|---|---|
| 32f692d, `GOGC=100` | 9.3, 14.0, 12.6 | 6.9, 8.6, 8.6 | 1,087, 1,375, 1,298 | 1,796, 2,082, 1,847 |
| fa4267e, `GOGC=50` | 7.1, 7.2, 9.4 | 3.4, 3.3, 3.9 | 1,074, 1,085, 973 | 1,417, 1,419, 1,429 |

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
Alternating again, the genesis loads in 3.1, 3.7 and 3.5 s since 15ba0df, against 2.7, 2.6 and 2.0 s at fa4267e and 6.1, 5.7
and 6.2 s at 86147c6.

## Weaknesses

- After a jump, the history backfills on a second copy of the state.
- The genesis allocations stay in memory, although only a replay from genesis needs them.
- If liars are most of the peers that answer, they can still make one attempt buffer up to 2 GiB. If no honest peer
  delivers, a liar is tried again at the lowest rate, which takes 7 minutes for 56 MB. Replay continues meanwhile.
- A snapshot is skipped if the disk stalls for about 40 large blocks.
- After most of the weight has been replaced, no stored snapshot has a majority until the next one is taken.

## On 100 machines

`large` on two-core machines in three regions, one run each, before and after the changes above. The seeds differ, and so do the hosts.

| | e8b40f7 | 13930bc |
|---|---|---|
| Mean `capture` stage for each block, ms | 8.4 | 0.8 |
| Captures over 100 ms | 512 of 25,355 | 13 of 21,437 |
| Median RSS at the end, MiB | 1,401 | 880 |
| Empty disk to live, six nodes, s | 14.4 to 19.2 | 10.1 to 16.5 |
| Block to mempool, p50 and p99, ms | 309, 843 | 300, 1,030 |

We had hoped that cheaper captures would also shorten the tail of block to mempool. It did not show: the second run had nine forks
instead of two, and a power loss. No payout outside a fork was late in either.

## Certificates in place of attestations

"Whose word to take" was wrong. One mirror that named a peer's key as custody's authority, or 13 of 25 keys, could give a
starting node a false state, and the node then signed custody away. Rules version 2 puts the state hash into custody's
transactions, and a snapshot is served with the final block that holds it. The stored attestations, the announcements and the
authority query are gone.

| Question | Options | Choice |
|---|---|---|
| Who supplies the certificate | The receiver's mirror, or the source | The source stores it beside the snapshot. The file also marks which snapshot to keep, and which is safe for the replay before a halt. |
| Snapshots due by operation count | Force a batch in the next block, or wait for the next checkpoint height | Wait. A state restored at that height does not know that the count just passed a multiple, so forcing needs another hashed field. It costs up to 9 more blocks of replay. |
| Transport | HTTP only, or the peer port too | Both, behind one `Source`. The chain lists only peer endpoints, and an API may be private. |
| Verifying skipped blocks | Reuse the history backfill, or a replay of its own | Its own. The backfill stops at the retention limit and may start from the very snapshot in question. The price is one more copy of the state while both run. |

A wrong guess: I first let the replay before a halt start from any certified snapshot. On a false snapshot that the threshold
certified, an honest batch looks like a theft, and the halt would have named honest signers. The replay now starts from
genesis until the node has verified its snapshot.

A slow node can no longer jump ahead while payouts wait for it, because a certificate needs the threshold, where an attestation
needed a majority.

`scripts/bench-proofs` at e1df730, one run with the large workload on two cores of a busy machine: a trader's empty node was
live after 15 s. The 51 MB snapshot took 0.25 s to download and 3.0 s to restore, and the 70 skipped blocks were verified 14 s later.

Four slow clients can occupy a node's public download slots. Operators have their own four.
