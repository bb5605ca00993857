# TOOL-31: an archive with abandoned blocks could not complete a pruned mirror

- **Found by:** a model that tested the fix of [TOOL-8](TOOL-8-restore-prefers-orphan.md), which caused it. **Promises:** R10.
- **How it showed:** After a recovery had abandoned archived blocks, and before a new archive existed, the restore said to omit the archive, and then to add it. 699c950e restored.
- **Cause:** Two different final blocks were always a refusal, although the older blocks can exist only in the source of the abandoned branch.
- **Fix:** `ledger restore --abandon-lost-blocks` keeps the later epoch, and the refusal names that flag.
- **Cost:** The operator must pass the flag. Without it, a test ledger or a leaked key could replace final blocks silently.
- **Test:** `TestRestoreTakesTheOlderBlocksFromAnArchiveOfAnAbandonedBranch`.
