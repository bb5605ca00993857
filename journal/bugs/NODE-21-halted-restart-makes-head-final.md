# NODE-21: a restarted halted node reports an orphan as final

- **Found by:** a model that tested the fixes of the signer node.
- **How it showed:** After a halt, an ordinary fork and a restart, the node reported its orphaned head with `final: true` (A1). The fix of NODE-10 had caused
  it.
- **Cause:** A restored snapshot is final, and the node had saved its head.
- **Fix:** As for [NODE-20](NODE-20-halted-restart-loses-history.md).
- **Cost:** The file `data/halt.blocks`.
- **Test:** `TestHaltedNodeServesTheSameStateAfterARestartWithoutALedger`.
