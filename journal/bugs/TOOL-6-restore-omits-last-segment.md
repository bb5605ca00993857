# TOOL-6: `ledger restore` omitted the archive's last segment

- **Found by:** a model that tested 699c950e. **Promises:** R10, R11.
- **How it showed:** With the archiver killed between its writes of the index and of `latest.json`, the restore ended at block 91 of 113, with status 0. REPORT-7 is the same kind.
- **Cause:** It took the end from `latest.json`.
- **Fix:** It follows the segments' files. A restarted archiver also lists the segments that its index lacks, instead of replacing them. See [restore-sources.md](../restore-sources.md).
- **Cost:** A few more requests at the end.
- **Test:** `TestRestoreNeedsNoIndex`, `TestSegmentsDecideWhatAnArchiveHolds` and `TestWriterListsTheSegmentsThatAnOutdatedIndexLacks`.
