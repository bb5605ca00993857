# REPORT-6: `archive verify` accepted incomplete archives

- **Found by:** a model that tested 699c950e. **Promises:** R7.
- **How it showed:** It skipped the audit states, the segments after an outdated `latest.json`, and the snapshots of a series without that file.
- **Cause:** Each series ended at its `latest.json`, and `audits/` was not read.
- **Fix:** It walks all three series, and compares each index and pointer with the files. It tolerates an archiver between its writes for the newest file. See [restore-sources.md](../restore-sources.md).
- **Cost:** It downloads the audit states, but checks only their checksums. A wholly absent series of states passes, with a count of 0, since the archiver computes it again.
- **Test:** `TestArchiverContinuesEachSeriesOfStatesAfterItsRepair` and `TestVerificationAcceptsAnArchiverBetweenItsWrites`.
