# CALL-31: a burst of Go cancels took quadratic time

**Found by:** A model that tested the fixes of 699c950e. The fix of [CALL-10](CALL-10-cancel-overtakes-read.md) caused it.

**How it showed:** One trader made 20,000 concurrent cancels beside 20,000 orders, in `fast`. They took 61 s instead of 2.5 s. 15,380 orders failed as overloaded, and 99 were late.

**Cause:** Each cancel compared itself with every unsigned call, under the `Sender`'s mutex. Each ladder did the same.

**Fix:** `callIndex` finds unsigned calls by order id. A call is decoded for it only when a cancel arrives. A ladder searches backwards for the last call that it must follow.
The same burst then took 2.2 s, without a failure. Each time is one run on four shared cores.

**Cost:** A list element and a map entry for each unsigned call. A cancel of a whole market still reads every unsigned order.

**Test:** `TestCancelsBesideABurstOfOrdersReadOnlyTheirOwnOrders`, which counts the reads.
