# Review of the export's witness, the role after a closing, and lane turns

A model that wrote none of them tested the fixes of LAST-700, OPS-300, OPS-800 and LAST-701 on real processes. Each case ran once, unless stated.

## What broke

| Id | Find | Caused by a fix | State |
|---|---|---|---|
| [ROLE-800](bugs/ROLE-800-early-claimant-confirms-a-backup.md) | After a closing, a spare key that was used earlier confirmed an old backup (2 of 2 runs), and blocked a resume. | OPS-800's | Fixed |
| ROLE-801 | In OPS-800's history, one payout to the closed custody returns the role to it, so a power loss stops the ledger (2 of 2 runs). | No: bd14aac3 also stops | Part of OPS-800, whose fix was [undone](review-role-after-a-closing.md#decision-both-fixes-are-undone) |
| ROLE-802 | The export accepts `--witness` on the one replica that it asks. With two others that lack it, a power loss stops the ledger (2 of 2 runs). | No | Open |

## What held

| Case | Result |
|---|---|
| The documented relaunch after a theft on three replicas, then a power loss | The ledger resumed and paid, also with one replica of 0.5.0. |
| An export without the flag, through a mirror of either release, or through a follower whose leader has the flag | It was refused, and succeeded after every replica had the flag. |
| An export on a ledger of 0.5.0 | It is not refused. That ledger resumed by its own rule while the thieves were silent. |
| LAST-700 | The waiting replica names the custody account and `--witness`. |
| Three replicas in `fast` with blocks of 512 KiB, 450 older accounts and three busy lanes of 20 orders | 68 small transactions took at most 4 blocks. At bd14aac3, 10 took 5 to 29. |
| ROLE-800's fix in OPS-800's history | The successor kept the role through a rolling upgrade, a replica's return to 0.5.0, a replaced disk and a power loss. |

## Changed tests

- `TestRecoveryOutlastsARestartAfterTheCopyOfANewerLog` expects the new wording of the same error, and is as strict.
- `runWithBlocks` and `countBlocksBesideOwnLanes` only generalize helpers. The existing callers keep their inputs and expectations.
- OPS-800's new test had no hostile claimant. ROLE-800's fix added an upgrade to it, which [another model reviewed](review-role-after-a-closing.md#changed-tests).

## Not tested

- A power loss between the restart with `--witness` and the export. By the code, the ledger then has no signers and needs `ledger recover --without-nodes`.
- Three priority addresses, pruned ledgers, and thieves who keep sending beside replicas of both releases.
- Lane turns at the default block size, or with a real block interval of 250 ms: the run used 1.2 s.
