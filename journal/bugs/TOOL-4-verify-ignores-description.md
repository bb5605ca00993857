# TOOL-4: `archive verify` accepted an archive that could not restore

- **Found by:** a model that tested 699c950e. **Promises:** R7, R10.
- **How it showed:** A flipped bit in `archive.json` passed. The restore then blamed the first segment.
- **Cause:** Neither `archive verify` nor the pruner compared that file with the ledger.
- **Fix:** Both call `VerifyDescription`, which also checks the attachment. Unknown members are refused, and a restore names the file.
- **Cost:** Pruning stops until the file is repaired.
- **Test:** `TestRepairRestoresTheDescriptionTheIndexAndTheSegmentsThatItHides` and `TestNoBlockIsPrunedWithoutAnIntactCopyInEveryArchive`.
