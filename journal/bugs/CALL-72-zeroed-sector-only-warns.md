# CALL-72: a restore omitted blocks after a zeroed sector, and exited with 0

**Found by:** A model that tested the fix of TOOL-50, which caused it. No release has it.

**How it showed:** With the first sector of the last written block of a mirror's reused log zeroed, `ledger restore` ended at block 284 of 355, with only a warning.

**Cause:** The scan took the zeroed header for stale data, and skipped the block with its intact later records and the trailer.

**Fix:** That skip is undone, so part of TOOL-50 returns.

**Tests:** `TestImitatedTrailersInAReusedLogHideNoDamage` fails with the skip. It no longer requires that a killed log with imitations in its last block passes.
