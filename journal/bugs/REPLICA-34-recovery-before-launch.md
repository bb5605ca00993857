# REPLICA-34: a recovery from before the launch replaced the final blocks of stopped nodes

**Found by:** A model that tested the fixes of 699c950e, which has the bug too.

**How it showed:** `ledger recover` without a flag, on a backup that preceded the launch, let the ledger resume after 10 s. The stopped signers had later final blocks (G8, L11).

**Cause:** Any recovery counted as the statement that a chain without signers is the newest. An earlier attempt to require `--without-nodes` was dropped, because `ledger restore` ends with the same recovery.

**Fix:** That statement is a waiver of its own. `--without-nodes` implies it, and `ledger restore` grants it alone, so a restored chain that has signers still needs their reports.

**Cost:** Before a launch, a ledger with a priority account needs `ledger recover --without-nodes`, as the manual already said. That includes `--reset-replicas`, and a majority without the other replicas.
The script that first showed [REPLICA-13](REPLICA-13-recover-without-raft-directory.md) recovers such a ledger without the flag, so it now waits. A copy that adds the flag, with the same verdict, passes.

**Tests:** `TestLedgerBeforeItsLaunchResumesAfterARecovery`, which used to require the bug, `TestRestoredLedgerThatWasNeverLaunchedResumesWithEmptyReplicas` and `replica34_recovery_before_launch.py`.

## Why `ledger restore` has no fix

A restore with only `producer.key` and a mirror must resume once the replicas start, also if the ledger was never launched. Take a mirror that stops at block h, before a launch.

- In history A, nobody launches, and the replicas are lost. The restored ledger must produce final blocks above h without any node.
- In history B, the exchange is launched after h, the replicas are lost, and the nodes are stopped. The restored ledger must produce no final block above h.

The key, the mirror's directory and every message that the new replicas receive are equal in both. The launch can change none of them: the mirror is stopped, the key may be an earlier copy,
and the chain up to h names no node to call. The clock does not help, because A can last as long as B. So any rule fails one of them.
Resuming provisionally fails too, because the new blocks are final, and yielding to the nodes later would replace those.

One running node or mirror with a later block prevents the loss. `replica34_recovery_before_launch.py --restore` shows what remains.

## Why no rule passes the unchanged script of REPLICA-13

That script kills three replicas of a ledger with a priority account and no signers, clears their watermarks for a reboot, recovers two without a flag, and requires a resume.

- In history A, that is all.
- In history B, the disks are imaged after the kill. The replicas start again, the exchange is launched, the nodes stop, and two machines return from the images. The same commands follow.

An image holds the whole file system, with its inodes and birth times, and the watermarks are gone in both. No node answers. So every input is equal except the clock, and A can last as long as B.
A must resume and B must not. On real processes, with copied directories for the images, a build that resumes in A passed the script, and in B replaced final block 15. The present build waited in B.

Three things differ between the two scripts. None was built:

| Evidence | Why it is no rule |
|---|---|
| The directory's inode and birth time | They expose a copy of the files, but not a restored disk or snapshot. B would lose blocks. |
| A majority whose logs end together | So do backups that were taken during one stop. |
| The boot id, or a head that is seconds old | They are equal only because the script imitates a reboot and recovers at once. The script would pass, and an operator would still need the flag. |

So the flag stays. The waiting replicas name it in their status, and REPLICA-13's own bug, the refused index, stays fixed.
