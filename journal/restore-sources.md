# One reader for restore, verify and backup

## Problem

Nine bugs had one shape: each command had its own idea of what an archive or a mirror holds. The restore ended at `latest.json` and found segments through the index.
It chose between a mirror and an archive by their heights. `archive verify` followed the segments, but also ended at `latest.json`.

## Design

`archive.LoadSpan` follows the segments' files from block 0. An index only helps to pass a damaged segment, or to show that a missing one existed. The restore and `archive verify` use it.

`blockMerger` reads every source at each height, and verifies each copy. A final block wins over one that is not, and otherwise the higher branch wins. A source that differs is dropped.
It ends only when each source is known to end. The restore and `ledger backup` use it.

The pruner still reads through the index, on purpose: that is how its server later finds a pruned block. It shares the check of `archive.json`.

## Options

These were compared by reasoning. None was timed.

| Question | Rejected | Chosen |
|---|---|---|
| The end of an archive | Listing the files: a web server cannot. Always probing the next 4,096 heights: 4,096 requests for each remote restore. | Probing in a directory, and elsewhere unless the index ends at the same block. A test counts 4 requests at a consistent end. |
| Two different final blocks | The later epoch wins: a test ledger, or a leaked key, could then silently replace final blocks. | A refusal. Only a backup, which may have any age, yields to a later epoch. |
| A block without an intact copy | Ending there with status 0: that is the loss which this design removes. | A refusal, and `--last-height` for an operator who has no other copy. |
| An invalid state file | Deleting it: a store cannot. | The repair removes its entry, unless the file is merely unreadable. |

## Wrong guesses

- A pointer that an intact segment contradicts seemed safe to ignore. A well-formed but shortened last segment then passed for the end. It now counts as damage if the page and `latest.json` agree against it.
- Forbidding forks below `SetBranchMin` looked like enough for TOOL-11. But the simulation uses a fork after that call to model a resume that replaces two blocks. So the server calls `SetEpoch` instead.

## Cost and limits

A restore now downloads every archive that it is given, also where the mirror has the blocks, and verifies each block's signature twice.
A remote archive whose index was rolled back exactly to a lost segment looks as if it ended there, unless a later page exists. `archive verify` then reports the pruned blocks that it lacks.
