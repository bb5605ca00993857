# CONNECT-2: a connector's order could execute twice after a lost directory

**Found by:** A model, before 699c950e.

**How it showed:** An unreachable node could still hold an order of the earlier process, beyond the 32 sequence numbers that a start consumed.

**Cause:** The bound on those numbers was in the lost directory.

**Fix:** A fixed window above the final sequence numbers, which a start consumes; [binance-connector.md](../binance-connector.md#orders-that-no-reachable-node-knows) has the options.

**Test:** `TestStartConsumesTheSequenceNumbersOfHiddenOrders`.
