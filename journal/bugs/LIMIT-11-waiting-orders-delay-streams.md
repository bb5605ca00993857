# LIMIT-11: one client's waiting orders delay every stream of their gateway (open)

**Found by:** `BenchmarkIsolation`, in the work on [route isolation](../route-isolation.md).

**How it showed:** The orders that one client's credit admits delayed each block's updates by about 6 ms.

**Cause:** The forwarder visits every transaction that it holds before streams get a block.

**Fix:** None was built. A [profile](../review-admission.md) showed that it needs indexes by lane, expiry and retry height.

**Test:** The expected failure in `internal/node/gateway/forwarder/waiting_cost_test.go`.
