# NODE-1: a signer without a ledger connection ignores its resume point

- **Found by:** a model that tested the signer node.
- **How it showed:** After a restart it stayed `syncing` at its old snapshot, whose successors the peers had evicted.
- **Cause:** Resume points were loaded and saved only once an endpoint had confirmed the genesis.
- **Fix:** They no longer wait for the ledger. [NODE-8](NODE-8-evicted-blocks.md) closes the remaining gaps.
- **Cost:** None.
- **Test:** `TestNodeWithoutALedgerLoadsItsResumePoint`.
