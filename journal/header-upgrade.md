# Switching a running ledger to header version 2

## The problem

Release 5461ec3 cannot decode a version 2 block. One that is produced too early stops every replica, mirror and signer of that release, and a signer that stops is suspended.
The switch must also be permanent, because the rules vote for version 5 on the strength of one header.

## Options

We compared these on paper and built the last.

| Option | Why not |
|---|---|
| A flag of `ledger run` | Each replica has its own, so an election or a forgotten flag would switch back. The first flagged leader would strand the others. |
| Switch by itself once every replica is new | The ledger cannot see a signer that is stopped or gets its blocks from peers. |
| An activation height in the Raft log | It is new state for copies, restores and mirrors, and an old replica would ignore the unknown field. The readiness checked today may not hold at that height. |
| A signed request that produces one version 2 block | Chosen. |

The chain is the only record: a producer never makes a lower version than any block that it has held. Replication, restarts, copies and restores need no code. A fork that replaces
the first such block keeps the version, because the replica has replayed that block. If the commit fails, the replica rebuilds its ledger from the store, and nothing has changed.

## Who could be stranded

| Process | Evidence |
|---|---|
| Replica | It answers the leader on a route that only this release has. Nothing overrides that, because a stranded majority would stop the ledger. |
| Mirror, gateway or node with a stream | Its request lacks `header_v2`. It counts for 30 s after the stream ends. |
| The same behind a mirror | The mirror repeats such a request upstream every 2 s, so this works through any number of mirrors. |
| Signer without a stream | Its announced rules version, which the command reads from a node. The ledger knows nothing of the exchange. |

Anyone can open a stream without the parameter, so the operator needs `--force`. A stopped mirror is invisible, and loses nothing: it continues once it is upgraded.

## Checks

- `NODES=4 BLOCK_INTERVAL=500ms scripts/check-upgrade` from 5461ec3 replaced each process, switched at block 108 and activated version 5 at block 159.
  All 119 withdrawals were paid in the next block, and the old CLI kept working.
- We had expected that run to pass at once, but the switch was refused. The old `devnet` process reads the block stream for its demo traffic. The script now stops it first.
- With three replicas and two chained mirrors of 5461ec3, and forks in 30% of the blocks, the command refused with one old replica even when forced, then with an old mirror, and then with an old
  mirror behind a new one. Forced, it left that mirror behind, and the mirror continued once it was upgraded.

The switch costs one extra block, once.

## Independent test

All runs used real processes, and began with release 5461ec3.

| Run | Result |
|---|---|
| 25 signers, three replicas, a mirror and a gateway, with 1 s blocks and forks in 8% of them. The switch was forced during a split, and the leader was then killed. The activation met a leave, two forks, three restarts and a snapshot start. | The audit was clean after 543 blocks and 1,810 payouts. All 1,449 withdrawals that no fork touched took one block. |
| A signer and a gateway left on 5461ec3 | Both stopped at the switch, and continued once upgraded. |
| An order, a grant and a switch with heights, and an offline withdrawal, all signed before the upgrade | The order and the switch ended at their heights under version 5, the grant had ended, and the withdrawal was paid. |
| A power loss with none, one, two and three upgraded replicas | Each resumed in 12 to 13 s, and paid. An old mirror and an old gateway followed into the new epoch. |
| `ledger restore` from an upgraded mirror of 1,194 blocks, and again of 3,911 under version 5, after a power loss at the activation | The ledger resumed and paid. The audit was clean. |
| `scripts/check-upgrade` from c6e7c95 through 5461ec3, with 4 nodes and 400 ms blocks | All 276 withdrawals took one block. |
| `ledger upgrade` with a paused leader, and with one that was killed 60 ms after the command started | It refused the first, and switched in the second. |
| The old and the new CLI and TypeScript client at each stage | The old ones traded and withdrew at all stages. The old `audit` and `balance --verify` fail from the switch on. |

Four faults were fixed:

- `operator vote rules_version 5` was accepted before the switch, although such a vote lapses after its day of notice. It is now refused.
- Between the switch and the activation, a period in blocks through an untrusted node got an error that asked for a period in blocks.
- Under version 4 the page read its default periods as blocks: 60 minutes became 3, and 30 days became 90 s. It now converts times. This was found by reading, and has only a unit test.
- The changelog's steps gave no activation height, and did not say when the audit and the clients must be replaced.

The TypeScript client with `networkId` still sends a payment under version 4 and then reports it as unverified, while the Go client refuses to send it.
A mass refund across the activation, and a stream's failover from a new node to an old one, were not run.
