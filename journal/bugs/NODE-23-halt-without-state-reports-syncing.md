# NODE-23: a node that has lost its frozen state reports `syncing` for good

- **Found by:** a model that tested the fixes of the signer node.
- **How it showed:** After a `final_fork` and a restart without `halt.snapshot`, the state was `syncing` and `/healthz` 200.
- **Cause:** The node used that state to withhold a replay that may follow the other branch.
- **Fix:** It reports `halted` at its last snapshot and applies no block. Reads of the state still answer 503.
- **Cost:** None.
- **Test:** `TestHaltForAForkedFinalBlockLastsUntilItsFileIsRemoved`.
