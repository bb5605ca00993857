# NODE-86: `operator status` had no finding on an abandoned branch

- **Found by:** a model that fixed [NODE-80](NODE-80-abandoned-state-served-as-current.md).
- **How it showed:** After a recovery had abandoned the node's blocks, the command said that the operator was elected and signing (O12).
- **Cause:** The diagnosis read the operator from the abandoned state. Only the text of the status's `detail` named the problem.
- **Fix:** `/v1/status` has the optional field `branch_abandoned`. It yields the finding of that name, and the diagnosis reads nothing from that state, so `--until` keeps waiting.
- **Cost:** None.
- **Tests:** `TestDiagnoseNamesEachCause` and `TestNodeOnAnAbandonedBranchIsStale`.
