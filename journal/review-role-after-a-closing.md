# Review of the custody role after a closing

A model that wrote neither tested the fixes of [OPS-800](bugs/OPS-800-closed-exchange-regains-the-role.md) and [ROLE-800](bugs/ROLE-800-early-claimant-confirms-a-backup.md) on real processes, with 200 ms blocks and two signers for each exchange.
Each case ran once, unless stated, and left out the `--witness` that the upgrade steps ask for.

The review advised keeping both fixes, but they were [undone](#decision-both-fixes-are-undone). The sections before that decision describe the code with them.

## What broke

| Id | Find | Caused by | At bd14aac3 |
|---|---|---|---|
| [ROLE-810](bugs/ROLE-810-replicas-disagree-on-custody.md) | After one or two replicas were upgraded from an empty disk (3 of 3 runs), or after a restore from a mirror, a power loss stopped the ledger. A replica that was upgraded before the handover also named the closed exchange, but that ledger resumed. | ROLE-800's fix causes the disagreement | All name the closed exchange, and the ledger stops even after a plain upgrade. |
| [ROLE-811](bugs/ROLE-811-key-used-before-the-upgrade.md) | A spare key that was used under 0.5.0 confirmed a backup after a closing, and a final transfer was lost (2 of 2 runs). It also blocked a resume. | OPS-800's fix | The ledger waits in the first case, and resumes in the second. |

The review left both open with expected failures, like [ROLE-801](bugs/ROLE-801-late-payout-returns-the-role.md) and [ROLE-802](bugs/ROLE-802-export-asks-one-replica.md).
`--witness` ended each stop of ROLE-810, and prevented the loss of ROLE-811.

## What held

In OPS-800's history, three replicas named the running exchange and resumed after a power loss:

- after a rolling upgrade at different heights, also with 13 kills in the first 400 ms of each replica's first starts;
- after one started from a backup of 0.5.0 from before or after the handover;
- after one lost its disk and copied an upgraded replica, with the handover and the closing pruned;
- after the successor had closed too, and a third priority address had succeeded it.

After a restore from an archive that lacked final blocks, the ledger did not resume, and named the missing block. That run did not show who had the role.

## Why the review advised keeping both fixes

| | Needs | Result |
|---|---|---|
| OPS-800, without the fixes | A launch during a closing notice under 0.5.0, and a power loss | A running exchange stops, which 0.5.0 did not do. |
| ROLE-811, with them | A leaked spare key that was used under 0.5.0, a claimant that the operators ignore, a closing, a start from a backup, and no objection | Final blocks after the closing are lost. |

The first is plain use, so the model judged it likelier. The holder of that key also gains little: at bd14aac3, using it only after the closing lost the same transfer.
No further special case was added, because `--witness` settles each of these histories.

## Changed tests

- `TestClaimantTakesTheCustodyRoleOnceItsPredecessorHasFinishedClosing` is as strict. OPS-800 needs a handover under 0.5.0, so the added upgrade is right; without it, the test required ROLE-800.
  It fails if the rule never applies or ignores the predecessor's transactions, and ROLE-800's test fails if the rule always applies.
- The exemption of `prefixLegacyBlockCount` in `periodtest` is right. It names one constant, a key prefix that only matches the pattern by its name.
- This review moved the set-up of `TestExportAfterATheftHandsOverASpareAddressOnlyOnceItIsTheWitness` into two helpers, with the same inputs and expectations.

## Not tested

- `fast`, five replicas, `ledger replicas move`, and the day of silence on a pruned ledger.
- Two claimants at once, and priority or shards under load while replicas disagree.
- A real power loss. The kills were timed, so none is known to have hit the record's write.

## Decision: both fixes are undone

The review weighed how likely each history is. The decision weighs the result: a lost final block cannot be repaired, and OPS-800's hang ends with `--witness`.
Nobody found a repair for ROLE-811 or ROLE-810, and a fix that causes a worse bug than its own is undone.

So the source of 672ee54d (OPS-800) and ba8f9d68 (ROLE-800) is reverted. `service/custody.go` and the `store` package equal those of bd14aac3. No release wrote the record of ba8f9d68.
The fixes of LAST-700 and LAST-701, and OPS-300's check in the export, stay.

The cost is that OPS-800, which takes only plain use of 0.5.0, is open. Step 2 of the upgrade names its history, and says how to see it.
ROLE-801 is now part of OPS-800. OPS-800's test became an expected failure, and those of ROLE-810 and ROLE-811 became ordinary tests.

After the revert, each case ran once on real processes:

| Case | Result |
|---|---|
| ROLE-800 and ROLE-811 | The ledger waits for the closed exchange's signers after a start from a backup, and resumes after a power loss. |
| ROLE-810, from an empty disk, an early upgrade and a mirror | All three replicas name the closed exchange. The ledger stops (OPS-800), and resumes with `--witness`. |
| OPS-800 | The ledger stops without `--witness`. With it, it resumes and pays. |
| A power loss after the documented relaunch that follows a theft | The ledger resumes and pays. |
