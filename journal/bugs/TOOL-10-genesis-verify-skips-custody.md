# TOOL-10: `genesis verify` silently skipped the custody check

- **Found by:** a model that tested 699c950e. **Promises:** O3.
- **How it showed:** With the start block pruned and custody without priority, it accepted a genesis whose signing key had never controlled custody.
- **Cause:** `CheckGenesis` takes a pruned record for a passed check, which holds only for a node that restarts.
- **Fix:** `genesis verify`, `create-accounts` and `export` reconstruct custody from the blocks up to the start: its authority, version, sequence and coins. They fail if those blocks cannot be read.
- **Cost:** The search first ended once the coins of the genesis were covered; see [TOOL-32](TOOL-32-verify-misses-omitted-coins.md). A node still skips the check, so that it starts without an archive.
- **Test:** `TestVerifyChecksCustodyAfterTheStartBlockIsPruned`.
