# TOOL-50: a transaction's bytes made a restore refuse an undamaged mirror

- **Found by:** a model that tested the fix of TOOL-33, which caused it. No release has it.
- **How it showed:** An account sent operations that held the log's 11-byte trailer for each log number. After a kill of the mirror, `ledger restore` failed with "its log is damaged after block 231", which was the mirror's head.
- **Cause:** The check searched every byte after the last valid record. Pebble reuses its log files, so those bytes included up to 32 MB of earlier transactions.
- **Fix:** The scan follows the chunks. It omits the payloads of intact ones, and the rest of a block in which the log's own chunks end before stale ones. It searches byte by byte only after an invalid chunk.
- **Cost:** In the last written block of a reused file, damage to a chunk's log number now only warns. By reading, an imitation still causes the refusal if it is in the block of a half-written chunk, or in the file's last block when the log ends there.
- **Tests:** `TestImitatedTrailersInValuesAreNoDamage`, which fails without the fix, and the script `tool50_imitated_trailer.py`. `TestExpectedFailureImitatedTrailerInATornChunkIsNoDamage` shows what remains.
