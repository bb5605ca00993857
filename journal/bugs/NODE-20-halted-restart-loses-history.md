# NODE-20: a restarted halted node answers 503 on every history route

- **Found by:** a model that tested the fixes of the signer node.
- **How it showed:** After a halt and a restart, deposits, fills, statements and lookups waited 5 s and answered `behind`, for good. The fix of NODE-10 had
  caused it.
- **Cause:** The node loaded its head from a snapshot and applied no block, so the history never learned the head.
- **Fix:** The node saves its final state and the blocks after it, and applies those at each start. To capture the final state, it rolls those blocks back and
  applies them again under the locks.
- **Cost:** Reads wait for up to two blocks to be applied, once, at the halt.
- **Test:** `TestHaltedNodeServesTheSameStateAfterARestartWithoutALedger`.
