# Review of the fixes of restores, archives and launches

A model that had written none of them tested the fixes of TOOL-3 to 16, READ-11, REPORT-4, 6 and 7 and OPS-260, with real processes.
Two of them had caused a new bug.

## Method and what held

| Test | Result |
|---|---|
| 200 restores from random copies of a history with forks, two handovers and pruning. The copies were archives of this release and of 699c950e, in directories and in SeaweedFS, stopped mirrors, and backups, with deleted, truncated and flipped files. | 127 succeeded and 73 were refused. Six ended early with status 0, each after damage to Pebble's log. |
| 120 more after the fixes below | 88 succeeded and 32 were refused. None ended early. |
| 40 rounds of random damage, `archive verify --repair`, and a restarted archiver | 39 ended with a valid archive. One had lost both proofs of block 0, and was refused as designed. |
| An archive of 69,254 blocks, without its indexes or the segments at the boundary of its two pages | No restore ended early, and each repair worked. |
| 15 handovers beside 134 kills of two archivers, 271 runs of `archive verify` and 601 backups | Each new key restored from both archives 2.5 s later. `archive verify` failed once, for a bucket that was still empty. A backup is refused with 403 until the handover is final. |
| An export from a restored and pruned ledger, after a lapsed listing, delistings and a relisting | The supplies, balances and markets were right, and the successor ran. |
| `create-accounts` for 3,000 holders, with other transfers of the funding key every 0.02 to 1 s | Each holder was paid once, except as in TOOL-34. |

## What broke

- Caused by a fix: [TOOL-30](bugs/TOOL-30-damaged-description-stops-restore.md) and [TOOL-31](bugs/TOOL-31-restore-with-abandoned-archive.md).
- Left by a fix: [TOOL-32](bugs/TOOL-32-verify-misses-omitted-coins.md) and [TOOL-33](bugs/TOOL-33-restore-ignores-emptied-backup.md).
- Older: [TOOL-34](bugs/TOOL-34-create-accounts-trusts-orphans.md).
- A cost that stays: a server that answers 403 for a missing file no longer shows where its archive ends. `archive verify` fails, and a restore needs `--last-height`. 699c950e restored from it. The error names the permission.

## Changed tests

- The two tests that forked across an epoch made the fork that TOOL-11 forbids. Their other checks are unchanged.
- The restore from an empty archive still expects an error that names a file.
- The replacement of OPS-260's expected failure is weaker than that test: it sends one transfer during the listing, and not one before each submission. Ten such transfers in a row still end the command with an error.

## Not tried

Amazon S3, power losses on the archiver, three replicas, 100 signers, and a network with latency for OPS-260. The fix of TOOL-11 was only read, and its scripts were run again.
