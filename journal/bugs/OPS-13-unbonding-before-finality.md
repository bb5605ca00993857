# OPS-13: "The node can be stopped" came before finality

- **Found by:** a model that tested the operator's tools.
- **How it showed:** Two of six signers stopped when `--until unbonding` returned. A fork removed the rotation, and payouts stopped.
- **Cause:** The command read the standing at the head.
- **Fix:** `--until` waits for a final block, and only it prints that sentence.
- **Cost:** The command takes at least 2 blocks.
- **Test:** `TestWaitForStandingReturnsOnlyForAFinalBlock`.
