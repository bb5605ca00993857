# NODE-10: a restarted halted node loses its frozen state

- **Found by:** a model that tested the signer node.
- **How it showed:** It reported `syncing`, refused reads and answered `/healthz` with 200.
- **Cause:** The halt stored only a height, which the node had to reach by a replay. `/healthz` looked at the state, not at the halt.
- **Fix:** The node saves its state in `data/halt.snapshot` and loads it. Without that file it replays as before, except after a `final_fork`. `/healthz` is 503
  whenever the node has a halt, also while it loads or replays.
- **Cost:** One snapshot. Saving only the head caused [NODE-20](NODE-20-halted-restart-loses-history.md) and NODE-21.
- **Test:** `TestHaltedNodeServesTheSameStateAfterARestartWithoutALedger`, `TestHaltedNodeIsUnhealthyWhileItSyncs`.
