# An independent test of voided ballots, `queued` and four replicas

A model that had written none of them tested the fixes of CORE-801, CORE-802 and LEADS-811, with separate processes on one busy machine. One caused a new bug.

## What held

| Fix | Test | Result |
|---|---|---|
| CORE-801 | A kill, a stop without a resume point, a missing newest snapshot, a full disk between the two writes, and a fork that replaced the voiding block at a snapshot's height | The node listed the same proposals as another node. Pruning left one `.ballots` file for each snapshot. |
| CORE-801 | A missing, empty, truncated, zeroed or stale file, one of another checkpoint or owner, and a directory in its place | The node started with the same state hash, and omitted the ballot. |
| CORE-801 | A rollback to 0.5.0, and back | 0.5.0 kept all snapshots and deleted their `.ballots` files, with a warning each. Only the list was lost. |
| CORE-802 | 2,700 transactions on a trader stream, with 318 forks, 149 restarts of the node and 86 resets of the ledger's connections | Each `queued` and `included` was true at its block, and each tag ended. `queued` still revoked `mempool` 166 times. The build before the fix also passed, so this does not reproduce the bug. |
| CORE-802 | The promise check, `fast`, twice with one seed | No wrong stage in 50,403 streamed statements. |
| LEADS-811 | Four replicas and four signers: one and two kills, and 2:2 partitions with no reboot, with one side or all rebooted, and with one side's directories emptied | Two replicas produced no block. Blocks resumed 1 to 24 s after each fault ended. |
| LEADS-811 | A restore from a mirror, started with four addresses in a 2:2 partition | It resumed after the partition. All four had the 46 sampled final blocks. |

The two changed tests are as strict as before: each keeps its case and adds one.

## What broke

- [LEADS-820](bugs/LEADS-820-ballots-file-without-checksum.md) is fixed.
- The first promise check had one late payout, at the end of a 16 s pause of all replicas. Other tests shared its four cores. The second run had the cores without those tests, and no violation. The cause was not traced.
- If a snapshot fails after its `.ballots` file was written, that small file stays until the next start.

## Not tried

Lost unsynced writes, voided approvals (only an expulsion's ballot), four replicas under a load of transactions or beside 0.5.0, and the `standard` promise check. The fork half of CORE-802's guard still has no Go test.
