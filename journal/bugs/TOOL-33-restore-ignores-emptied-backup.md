# TOOL-33: one flipped bit emptied a backup, and the restore did not say so

- **Found by:** a model that tested the fix of [TOOL-12](TOOL-12-restore-with-damaged-mirror.md), with random damage. **Promises:** R10.
- **How it showed:** The restore ended at the archive's block 18, with status 0 and no warning, although the backup had been taken at block 50.
- **Cause:** The backup left its blocks in Pebble's log, whose damaged end counts as an interrupted write. The restore took the empty chain for one that had ended.
- **Fix:** A backup moves its records into tables, where damage is an error. A directory without any block counts as damaged.
- **Cost:** A restore that names an emptied directory needs `--last-height`.
- **Test:** `TestRestoreTakesNoDamagedBackupForAShortOne`.

## Second fix: reading the end of the log

One flipped bit in the middle of a mirror's log cut a restore from block 30 to block 14, with status 0 and no message. The restore now reads what follows the last valid record.
Each row is one run of separate processes.

| Mirror | Damage | What follows that record | Result |
|---|---|---|---|
| Stopped | None | The trailer | Block 30 |
| Stopped | A flipped bit | Invalid bytes, then the trailer | An error that names block 14 and `--last-height` |
| Killed | A flipped bit | Invalid bytes, then an intact record | The same error |
| Killed | None | No trailer | Block 30, and a warning with the heights and the block's time |
| Stopped | Truncated | No trailer | Block 14, and that warning |

- **What cannot be told apart:** The log only grows, and no other file changes with a write. So a log cut to n bytes is exactly the file that a power loss leaves when n bytes have reached the disk.
  A damaged last record without a trailer is likewise a write of which only some sectors arrived. A refusal would refuse every killed source, which is the usual one, so these cases stay open.
- **Failed attempts:** Pebble's chunks carry a synced offset, which should prove that an earlier record was durable. By reading, Pebble 2.1.7 omits full 32 KiB blocks from that count, so it was dropped.
  The next attempt knew only the chunks with that field, and missed the killed mirror's flipped bit: a new database writes its first log in the older format.
- **Not tried:** A flush when a mirror stops would leave no block in its log, but could block the stop on a full disk. A deleted newest log is not detected if an older, closed one remains.
- **Cost:** A damaged log needs `--last-height` even if another source is longer. So does a killed source whose two unsynced records reached the disk out of order. [TOOL-50](TOOL-50-imitated-log-trailer.md) covers bytes that imitate the trailer. The check depends on Pebble's log format.

## Third fix: a record of the height

A model that tested the second fix deleted a mirror's newest log, and the restore ended at block 185 of 298 without a message. With the last sector of a stopped mirror zeroed, it ended at 240 and only warned.

- **Cause:** The log was the only evidence of its own length. The claim above that a truncation cannot be told from a power loss held only because no other file changed with a write.
- **Fix:** `chain/height` holds the highest head that the chain has synced, with a checksum. It is written after the blocks' sync, so no crash leaves it too high, and a start never lowers it.
  A restore needs every block up to that height from some source, or `--last-height`. `ledger recover` needs them in `chain/` or `raft/`, or a flag that accepts a loss. The scan of the log is deleted.
- **Cost:** A write of 12 bytes for each block, and a sync in the background. A power loss can therefore leave the record lower by the blocks of one sync. A damaged record counts as a damaged chain.
  A file-by-file copy of a running directory can have a record above its blocks, and then needs `--last-height`.
- **Rejected, by reasoning:** A sync on the block's path would add a third to the two that a replica makes. Refusing a start below the record would stop a mirror that can copy the blocks again.
- **Tests:** Those of `recorded_height_test.go`. `TestExpectedFailureRestoreFailsForTheTruncatedLogOfAnEarlierRelease` shows what remains.

## The third fix's regression

A model that tested it flipped one bit in the log of a mirror of 0.5.0. The restore ended at block 37 of 63 with status 0, where the scan had failed it.
If 0.5.0 had run on the directory after this release, the outdated record also suppressed the warning.

- **Fix:** The record also holds the number of Pebble's `OPTIONS` file, which each opening for writing replaces. If it is absent or has another number, the restore scans the log as before, and warns.
  An outdated height still counts as a lower bound.
- **Rejected, by reasoning:** Comparing the record with the head. Damage can cut the log back to exactly the recorded height.
- **Cost:** Each start writes the record again. [TOOL-50](TOOL-50-imitated-log-trailer.md) remains for those directories.
- **What remains:** For them, a truncated or deleted log only warns.
- **Test:** `TestRestoreFailsForADamagedRecordThatAnEarlierReleaseHasWritten`.

## Fourth fix: refuse what cannot be told apart

- **Fix:** Without a current record, a restore accepts a directory's end only if its newest log ends in the trailer, and is one that Pebble's manifest still needs. Otherwise it asks for `--last-height`, and names the value.
  A flushed log that is kept for reuse therefore no longer stands in for a deleted one. The search for later records is deleted, and with it [TOOL-50](TOOL-50-imitated-log-trailer.md).
- **Cost:** A killed mirror of an earlier release, or a file-by-file copy of one of its running directories, needs that flag although nothing is damaged. The runbook stops the mirror first.
- **What remains:** A kill between the start of a new log and the flush of the previous one, followed by the deletion of the new log. `TestExpectedFailureUnflushedLogDoesNotReplaceADeletedOne` shows it.
- **Tests:** `TestRestoreFailsForTheTruncatedLogOfAnEarlierRelease` replaces the expected failure. Also `TestFlushedLogDoesNotReplaceADeletedOne`.
