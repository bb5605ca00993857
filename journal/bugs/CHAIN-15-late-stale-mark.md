# CHAIN-15: a node was stale only 15 s after geth stopped answering

**Found by:** A model that tested 699c950e.

**How it showed:** With a paused geth, `stale` appeared after 14 to 15 s (E15).

**Cause:** The deriver's 10 s and the node's 5 s without an answer added up.

**Fix:** `/v1/info`, which the node probes, fails 5 s before the deriver's other routes.

**Cost:** None.

**Test:** `TestProbeFailsEarlyEnoughForTheNodeToBeStaleInTime`.
