# EVM-5 and EVM-30: a gateway refused switches, and cancels of pending or closed orders

**Found by:** They were known issues of 699c950e.

**How it showed:** An account whose funds were all in orders, or a key without an allowance, could not set the dead-man switch or cancel a pending order.

**Cause:** The guard excused a request only if each operation cancelled an open order.

**Fix:** One open or pending order suffices, with up to 32 closed ones. An account with orders has 64 unpaid switches, and earns one with each paid fee. A debt for unlimited renewals would need new state, and was not built.

**Cost:** Those operations may stay unpaid. Once the switches are used, the last one cancels the orders.

**Test:** `TestCancelOfAPendingOrderNeedsNeitherFundsNorRoomInTheWindow`, `TestCancellationMayAlsoNameClosedOrders` and `TestSwitchThatProtectsAnOrderHasBoundedFreeRenewals`.
