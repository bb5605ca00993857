# Signers at 250 ms

## Problem

With four regions and 250 ms blocks, a signer's timeouts were shorter than its round trips, one draw in ten had no collector in the leader's region,
every block of 64 KiB took a second hop between regions, and each block cost 9,900 status messages among 100 signers.

With the leader in A, replicas publish a block after 37 (D), 42 (B), 70 (A) and 77 ms (C). A threshold's signatures then reach A after 82 ms, and a collector in B or D submits after 152.

## Timeouts

All timeouts were already shares of the interval, so one floor under that base covers them: eight round trips, and never more than 3 s. So `standard` keeps every value, and slow peers can at most impose those values.

| Source of the round trip | Result |
|---|---|
| The node's own ledger calls | Rejected: once the check in each block is gone, there is one sample in 30 s, from a random endpoint. |
| The probes of the endpoints | Rejected: a node with one nearby mirror would measure nothing. |
| A probe of each peer, at the 70% quantile | Built. 29% of the peers cannot raise it. |

Where no post can reach the next block, the mempool check is useless, which saves the leader 400 confirmed reads a second at 100 signers.
Recovery rounds still open at the first miss, because all nodes must draw their collectors from the same block. Only posts wait.

Two faults were found by reading. A heartbeat counted as dropped three blocks after it was *begun*, so a distant node would have repeated each one for ever.
And a stream that was slower than the ledger was noticed only if one block took 2 s.

## Collectors

| Option | Result |
|---|---|
| Draw all 8 among the signers near the leader | Rejected: nearness cannot be verified, so liars could take every draw. |
| Two for each declared region | Rejected: it needs true declarations, and only two would be beside the leader. |
| Keep the 8, and add signers that say they are near until 3 are | Built. It adds about one collector, and none if all are near. |

Each collector already sends to every endpoint, the leader among them. That stays, because an endpoint's claim to lead cannot be verified either.

## Not built

**Signing during the commit.** It would bring the signatures to A after 80 ms instead of 82, now that followers publish as soon as they know of a majority.
Without region A it would give 150 instead of 235 ms, where the target is 2 blocks. That does not pay for a second kind of signed block and its rollback.

**Shards within a region.** Blocks below 768 KiB go whole, which covers the peak (about 600 kB, computed). In the simulation, full incompressible blocks on the present shards paid in 1 block
with 12 and 32 signers and 20 ms for each replay, and the target is 2. Regional shards would save about 60 ms of such a block (computed), and need replicas to assign shards by subscriber.

## Fixed cost

A profile of 100 signers at 300 calls a second gave 8.7 ms for each signer and block on an overloaded machine, after the statuses were reduced. No part dominated:
peer connections 30% with their handlers, garbage collection 15%, the replay 7%, history 5%, probes 5%, and the price feed 3%. It predates the last three changes below.

- A routine status goes to an eighth of the peers. A node without a stream still hears of each block from about 12, and then gets every status.
- A small heap may grow by 32 MiB between collections.
- A probe verifies no header that the node has stored.
- The price feed's cross rates are computed once a second.

With every write and sync of one of three signers delayed by 12 s, all payouts took 1 block.

## Catching up

**Wrong guess:** scaling the 32 blocks that a snapshot must skip to 384 kept a wiped signer from fetching any. With 2.25 million accounts, 990,000 orders and 25,000 operations a second, it
replayed all 411 blocks on two cores, was live after 18 s, and reached the head after 21 s. A block took it 52 ms, so the 960 blocks between two snapshots would have taken 50 s.
The profile now takes a snapshot after a million operations, which is every 30 or 60 s at that load, and a node fetches one that skips 96 blocks.
On a quieter machine, a wiped signer then loaded 89 MB in 1.6 s on loopback, replayed 171 blocks, and was live after 5.7 s. Each figure is one run.

The same run showed a stream moving through all five replicas, because a fetch of shards counted as slow after 125 ms. That limit now has a floor of 1 s.

A signer that used all the processor time that it got, and still fell behind, did not count as starved, and kept serving reads. A backlog of 2 s now counts too.

## Measurements

`kaldera bench traders --regions --profile fast --traders 1000 --rate 300 --gateway-count 4`, for 12 to 20 s on 11 cores of a shared machine. Each row is one run, and
includes the replicas' changes of the same time. "Without" is the same commit with one constant changed.

| Signers | Case | Block to batch, median and maximum ms | Payouts in 1 block |
|---|---|---|---|
| 100 | Only the timeouts, and the earlier replicas; machine overloaded | 381, 637 | None |
| 100 | Healthy | 136, 202 | All |
| 48 | Healthy | 135, 204 | All |
| 48 | Healthy, without near collectors | 128, 200 | All |
| 48 | Region A cut off | 270, 335 | 2 blocks at most; no suspension |
| 48 | Region A cut off, without the floor in round trips | 277, 472 | 2 blocks at most; no suspension |
| 48 | 29% killed | 174, 212 | All |
| 100 | Healthy, with every status to every peer; a build may have shared its cores, so the difference is not evidence | 276, 1197 | 29.0% |

**Near collectors showed no gain.** At this load a collector in B or D also makes the next block, and only one draw in ten lacks one in A. Their 70 ms of margin are computed, not measured.
The gains of whole blocks and of the three smaller cuts of the fixed cost were not measured.

`kaldera simulate --profile fast --nodes 100 --seeds 2`, with 20 ms for each replay, gave these batches by latency. Nobody was suspended, and only the partition caused posts.

| Phase | 1 block | 2 | 3 or 4 |
|---|---|---|---|
| Healthy; region B, C or D lost; half without a ledger link | 54 each | 0 | 0 |
| 29 silent | 53 | 1 | 0 |
| Region A lost | 0 | 52 | 0 |
| Forks in 10% of the blocks, each paid in the first ordinary block | 48 | 5 | 6 |
| Peers partitioned | 0 | 20 | 31 |

## Independent test

The runs on real processes are in [ledger-fast-blocks.md](ledger-fast-blocks.md#independent-test). `scripts/check-upgrade` from 5461ec3 passed with 7 nodes and 1 s blocks, and all 113 withdrawals took one block.
