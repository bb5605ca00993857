# CORE-800: `/v1/queue` showed one node's late delivery

**Found by:** A model that tested this version. Release 0.5.0 has it too.

**How it showed:** At one block, a node with slow delivery added `delivery_late` and a `detail` to `settlement` in `/v1/queue`, which must be equal on all nodes.

**Cause:** Except on an EVM chain, that route served the status's `settlement`, to which the node adds its own measurement.

**Fix:** It serves the settlement of the chain alone on every ledger, since the fix of [TABLE-700](TABLE-700-restored-node-hides-a-stall.md).

**Cost:** Only `/v1/status` has `delivery_late`.

**Test:** `TestNodeWithoutPeersReportsLateDeliveryUntilTheLedgerRepairsTheBlock`.
