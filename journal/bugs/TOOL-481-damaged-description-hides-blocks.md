# TOOL-481: a damaged `ledger.json` or `OPTIONS` file kept a restore from intact blocks

- **Found by:** the [seeded test of the procedures](../seeded-procedures.md), in 7 of about 700 seeds. The `OPTIONS` case was among the refusals in its log. **Promises:** R10.
- **How it showed:** The restore refused the directory. Without it, the operator had to abandon final blocks that it held.
- **Cause:** The restore opened a source only with an intact manifest, and Pebble only with a valid `OPTIONS` file. Signatures and hashes verify the blocks without either.
- **Fix:** Such a directory supplies its blocks, and another source the ledger's identity and attachment. A read-only database ignores `OPTIONS`.
- **Cost:** None. A directory that is the only source still needs its `ledger.json`.
- **Test:** `TestRestoreUsesTheBlocksOfADirectoryWithADamagedDescription`.
