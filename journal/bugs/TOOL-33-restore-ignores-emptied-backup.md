# TOOL-33: one flipped bit emptied a backup, and the restore did not say so

- **Found by:** a model that tested the fix of [TOOL-12](TOOL-12-restore-with-damaged-mirror.md), with random damage. **Promises:** R10.
- **How it showed:** The restore ended at the archive's block 18, with status 0 and no warning, although the backup had been taken at block 50.
- **Cause:** The backup left its blocks in Pebble's log, whose damaged end counts as an interrupted write. The restore took the empty chain for one that had ended.
- **Fix:** A backup moves its records into tables, where damage is an error. A directory without any block counts as damaged.
- **Cost:** A restore that names an emptied directory needs `--last-height`. Damage at the end of the log of a mirror, a replica or an earlier backup still shortens that source silently; nodes that have the blocks then object.
- **Test:** `TestRestoreTakesNoDamagedBackupForAShortOne`.
