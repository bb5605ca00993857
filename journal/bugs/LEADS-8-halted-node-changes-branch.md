# LEADS-8: a restarted halted node serves the other branch

- **Found by:** a model that followed the leads of other testers.
- **How it showed:** After a `final_fork` and a restart, the frozen state had the other branch's hash and lacked a final deposit.
- **Cause:** The node replayed any branch up to the height of its halt.
- **Fix:** As for [NODE-10](NODE-10-halted-restart.md). After a `final_fork` without a saved state, the node serves only its evidence.
- **Cost:** A node that an earlier release halted for a `final_fork` serves no state.
- **Test:** `TestHaltedNodeServesTheSameStateAfterARestartWithoutALedger`.
