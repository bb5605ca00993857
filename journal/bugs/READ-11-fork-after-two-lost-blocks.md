# READ-11: `ledger fork` after two lost blocks replaced a final one

- **Found by:** a model that tested 699c950e. **Promises:** R11, L3, P5.
- **How it showed:** All nodes halted with `final_fork` after a restore and `ledger fork --depth 2`.
- **Cause:** That of [TOOL-11](TOOL-11-fork-after-restore.md).
- **Fix:** The same.
- **Cost:** The same.
- **Test:** `TestForkReplacesNoBlockOfAnEarlierEpoch`.
