# Contradiction 9: a halted node signs attestations

- **Found by:** a model that listed the promises.
- **How it showed:** The runbook says that a halted node signs nothing, but it answered `/v1/attestations` with new signatures until its restart.
- **Cause:** The attestor excluded only a syncing node and a `divergence`.
- **Fix:** Only a live node attests.
- **Cost:** `kaldera audit --node` compares only the served blocks of a halted node.
- **Test:** `requireHalt` in the controller's tests checks it for every cause.
