# REPORT-7: a restore followed an outdated pointer

- **Found by:** a model that tested 699c950e. **Promises:** R10.
- **How it showed:** Any older copy of `latest.json` or of a page shortened a restore.
- **Cause:** That of [TOOL-6](TOOL-6-restore-omits-last-segment.md).
- **Fix:** The same.
- **Cost:** The same.
- **Test:** `TestSegmentsDecideWhatAnArchiveHolds`.
