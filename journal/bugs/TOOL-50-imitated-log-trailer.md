# TOOL-50: a transaction's bytes made a restore refuse an undamaged mirror

- **Found by:** a model that tested the fix of TOOL-33, which caused it. No release has it.
- **How it showed:** An account sent operations that held the log's 11-byte trailer for each log number. After a kill of the mirror, `ledger restore` failed with "its log is damaged after block 231", which was the mirror's head.
- **Cause:** The check searched every byte after the last valid record. Pebble reuses its log files, so those bytes included up to 32 MB of earlier transactions.
- **Fix:** The scan follows the chunks. It omits the payloads of intact ones. It searches byte by byte only after an invalid chunk.
- **Undone:** The first fix also skipped the rest of a block in which the log's own chunks end before stale ones. That hid real damage ([CALL-72](CALL-72-zeroed-sector-only-warns.md)), which is worse than a refusal that loses nothing.
  So an imitation in that block still causes the refusal, and the tester's script can show the bug.
- **Final fix:** A record of the height has replaced the scan ([TOOL-33](TOOL-33-restore-ignores-emptied-backup.md)), so no transaction's bytes are interpreted.
  For a directory that an earlier release has written last, every kill now needs `--last-height`, whatever the transactions hold.
- **Test:** `TestRestoreOfAKilledMirrorNeedsALastHeightOnlyWithoutARecordedHeight` restores a log without a trailer.
