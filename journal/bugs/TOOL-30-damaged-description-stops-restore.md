# TOOL-30: a damaged `archive.json` stopped a restore that did not need it

- **Found by:** a model that tested the fix of [TOOL-12](TOOL-12-restore-with-damaged-mirror.md), which caused it. **Promises:** R10.
- **How it showed:** With a mirror, a backup and intact segments, the restore failed and asked for `--backup`. 699c950e restored.
- **Cause:** For a ledger without an attachment, only `archive.json` could say so.
- **Fix:** The manifests of the mirror and the backup also do.
- **Cost:** None.
- **Test:** `TestRestoreOfALedgerWithoutAnAttachmentNeedsNoDescriptionBesideADirectory`.
