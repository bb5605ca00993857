# CALL-72: a restore omitted blocks after a zeroed sector, and exited with 0

**Found by:** A model that tested the fix of TOOL-50, which caused it. No release has it.

**How it showed:** With the first sector of the last written block of a mirror's reused log zeroed, `ledger restore` ended at block 284 of 355, with only a warning.

**Cause:** The scan took the zeroed header for stale data, and skipped the block with its intact later records and the trailer.

**Fix:** That skip was undone. A record of the height has since replaced the scan ([TOOL-33](TOOL-33-restore-ignores-emptied-backup.md)).

**Test:** `TestRestoreFailsForEachDamageOfAMirrorsLog`.
