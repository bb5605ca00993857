# NODE-96: a node is not stale until its branch check ends

- **Found by:** a model that tested the fix of [NODE-80](NODE-80-abandoned-state-served-as-current.md) on real processes.
- **How it showed:** A node restarted on an abandoned branch, with one silent ledger URL of two. From about 5 s to 8 s after its start it was `live` without `stale` (A1),
  in 4 of 4 restarts. Without the silent URL, 0 of 4 showed that.
- **Cause:** Nothing marks a node whose branch is unchecked. Showing the heads waits 3 s for a silent endpoint, and the comparison waits another 5 s for its confirmation.
- **Fix:** None.
- **Rejected:** Ending the calls at the first 409 could keep the heads from a restarted ledger. Believing the first contradiction, which is unsigned, lets one endpoint make a healthy node stale.
  Marking every node stale until the check ends would delay its readiness after each ordinary restart with a silent URL.
- **Test:** `TestNodeOnAnAbandonedBranchIsStaleBeforeItsBranchCheckEnds` is an expected failure.
