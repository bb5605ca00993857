# RECORD-6: The dead-man switch was set from height 0

**Found by:** A model that checked recorded cluster runs against the promises.

**How it showed:** A restarting gateway made it cancel a live bot's orders.

**Cause:** A syncing node's `/v1/network` named the genesis block without `stale`, and the client took that for the head.

**Fix:** That answer is stale. Heights come from `Trader.GetCurrentHeight`, which needs a live and current preflight.

**Cost:** The call waits for up to a minute while no node is current.

**Tests:** `TestSyncingNodeMarksItsNetworkAsStale`, `TestDeadManSwitchCountsFromACurrentHeight`.
