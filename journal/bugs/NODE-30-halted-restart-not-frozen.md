# NODE-30: after a restart, a node that halted for a theft no longer reports `frozen`

- **Found by:** a model that tested the fixes of the signer node.
- **How it showed:** `settlement` and `kaldera_settlement_frozen` changed with the restart.
- **Cause:** The node loads its frozen state, so its new controller never halts and judged the settlement like a running one.
- **Fix:** A saved halt reports the same settlement as a new one.
- **Cost:** None.
- **Test:** `TestHaltedNodeServesTheSameStateAfterARestartWithoutALedger`.
