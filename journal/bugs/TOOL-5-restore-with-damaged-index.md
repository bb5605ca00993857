# TOOL-5: a damaged page of the index prevented every restore

- **Found by:** a model that tested 699c950e. **Promises:** R7, R10.
- **How it showed:** The restore failed on a truncated page, although every segment was intact. The repair needs a running ledger.
- **Cause:** It found each segment through the index.
- **Fix:** It follows the segments' files. See [restore-sources.md](../restore-sources.md).
- **Cost:** None.
- **Test:** `TestRestoreNeedsNoIndex`.
