# TOOL-7: `archive verify --repair` left damaged indexes

- **Found by:** a model that tested 699c950e. **Promises:** R7.
- **How it showed:** After a truncated page of snapshots, or a truncated page of blocks with a missing segment, the archiver never advanced again.
- **Cause:** The states' index had no repair, and that of a segment needed its entry.
- **Fix:** The repair finds the next segment by its file, and cuts the missing ones again. It empties a damaged page of states, unlists invalid states, and writes `latest.json`, which is `null` for an empty series.
- **Cost:** The states of an emptied page are no longer used, unless it is the last one, which the archiver fills again. An archiver of an earlier release cannot continue a series whose `latest.json` is `null`.
- **Test:** `TestRepairRestoresTheDescriptionTheIndexAndTheSegmentsThatItHides`, `TestArchiverContinuesEachSeriesOfStatesAfterItsRepair` and `TestRepairUnlistsNoStateThatItCannotRead`.
