# A seeded test of the procedures

## Problem

The losses at 699c950e sat where two mechanisms meet, such as a handover and an older backup. 165 episodes of single changes had found none.
Two later seeded tests each covered one half: a restore without a resume, and a resume of one replica without a restore.

## Design

`internal/dev/proceduretest` runs three real replicas in one process, with blocks on command.

1. It takes 14 random steps: blocks, forks, handovers, moves, backups, a mirror's run, an archiver's run, and the pruning of a replica or the mirror. Half of the archivers stop after a random number of writes.
2. It destroys the replicas and a random part of the copies. In two thirds of the seeds it flips a bit, zeroes a sector, truncates or deletes one file of a survivor.
3. It follows the runbook: start a backup; after an objection, restore; react to each refusal as its message says; abandon what is left. Most restores are also interrupted at a random write, and repeated.
4. It tries forks on the resumed ledger, and runs `archive verify --repair`.

Before the damage it records which file holds each final block, without any index. It then requires:

- A restore that succeeds without `--last-height` has every final block that its sources had. The exception is a deleted last segment that no index names yet.
- With that flag, or without a damaged source, the result has every block that an intact segment or chain holds.
- The resumed ledger lacks only the final blocks that the objection announced.
- A backup has the head, and an archive that passes its verification restores alone.

| Option | Why not |
|---|---|
| The consensus simulation | It has no files, archives or keys. |
| Separate processes | Each resume waits 10 s for objections. Not built. |
| The pruner's own timer | The steps would not repeat. The test runs the pruner on a stopped directory. |

## Results

Five runs of six seeds logged the same steps and heights. Timestamps and the databases' bytes differ, so a damage can hit other content; the checks hold for any.

| Fix that was removed | Failing seeds among 0 to 99 | Among the default seeds |
|---|---|---|
| REPLICA-1: a node refuses a retired key's proposal | 10 | 4, 13 |
| TOOL-6: an archive ends at `latest.json` | 5 | 13, 36 |
| TOOL-8: the mirror's block wins, unchecked | 10 | 13, 14 |
| TOOL-11: a fork may replace a block of an earlier epoch | 50 | 4, 13, 14, 36 |
| A damaged segment ends its archive (tried later, by a second model) | 3 | 11, 12 |

Each fix was removed by a small edit of today's code, through `go test -overlay`.

The first seeds found [TOOL-480](bugs/TOOL-480-backup-during-handover.md), a mistake in its first fix (seed 285), and [TOOL-481](bugs/TOOL-481-damaged-description-hides-blocks.md) (seed 273).
After those fixes, seeds 732 to 1931 passed:

| Outcome | Seeds |
|---|---|
| Resumed from a backup | 95 |
| Restored, no objection | 207 |
| Restored, and abandoned only a fork | 235 |
| Abandoned final blocks that no intact copy held | 588 |
| No usable copy | 75 |

565 of them had a handover, 571 a move, 351 a pruned replica, 353 a pruned mirror, and 77 needed `--last-height`.

## Not covered

- Power losses, a mirror or a replica that is killed between two writes, two damaged files, and directories of earlier releases.
- Signers that lag or are absent, and a second loss after the first resume.
- The test calls the commands' functions, not the command line. It gives the empty replicas `producer-next.key` too, if the first one has it.
