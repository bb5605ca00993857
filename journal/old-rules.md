# Old rules only replay

## Problem

Five known issues (OPS-1, OPS-30, CORE-95, CORE-163, CUSTODY-6) were faults of rules versions 2 and 3, which are frozen. Nodes worked around them outside the rules:
a file of cross rates with estimates for a lost file, queries for old reports, withheld announcements, deferred heartbeats and a second price feed.
Each workaround had its own exceptions. Three older peer protocols added a second block download, and a probe that submitted eight invalid transactions to learn a height.

## Options

| Option | Result |
|---|---|
| Keep the workarounds | Rejected. Several rounds of fixes had left all five issues open. |
| Refuse to start under old rules | Rejected. Stored chains must still open and serve reads. |
| Stay `syncing` under old rules | Rejected by reading: a syncing node serves no account reads. |
| Stay `live`, but send heartbeats | Rejected by reading: a heartbeat without a signature is evidence of withholding. |
| Stay `live`, and send only attestations | Built. |

One predicate, `isReplayOnly`, empties the list of signable batches and stops all ledger calls. It follows the head, so a node starts to sign when others activate version 4.
Such a node first reported no settlement state, because it does not know who else signs. But clients then sent deposits to a network that might never pay, so it now reports a stall. `/readyz` fails, and `/readyz/api` does not, so a load balancer keeps serving reads.

This ends support for those rules. It fixes none of their faults: a network that stays on them with an old release keeps all five.

## What had to stay

The simulation's checks were tested against the real faults of versions 1 to 3, and no run could pay under them any more. A compiler overlay now lowers
`SignedRulesVersionMin`, as for a planted bug, so the product has no switch. The settings `snapshot.interval_*` still load, without effect.

## The stream cursor

Leading zeros carried a cursor's final height, because older nodes refused a third field. A cursor that a client made from an HTTP response had none, so a resumed stream
could roll back a final update (NODE-98). The cursor now has the field. One without it resumes only if its block is still on the chain. A node of 5461ec3 refuses the new form.

## Cost

| Change | Source added | Deleted | Tests added | Deleted |
|---|---|---|---|---|
| Old rules and peers | 226 | 1,545 | 544 | 1,911 |
| Cursor | 74 | 78 | 40 | 40 |

A network before version 4 needs two upgrades. Latency was not measured; the signing path lost a store of up to 16 MiB of blocks and gained one comparison.

## Independent test

- A devnet of each of the four releases reopened with the same state hash at each of its 86 to 102 blocks, and with the same fills, deposits and orders.
  Its mirror and key file opened too, as did the audit state and the offline transaction of the three releases that have them. Under versions 1 to 3 no node sent a heartbeat.
- The old binaries played 20 scenarios: steady trading, refunds with forks, rotations, a lost key and slow signers. The new audit reached the old state hash on each chain.
- **The way back was broken.** A node under old rules says to run 5461ec3, but the devnet had saved `epoch_min` into each `node.toml`, which that release refuses.
  The default is now saved as a comment. Release 5461ec3 then reopens the directory, and rebuilds a history that has a new record. It needs a new audit state.
- The devnet printed its usual guide under old rules, and its demo traders queued over 50 withdrawals that nothing paid. It now warns, and sends no traffic.
