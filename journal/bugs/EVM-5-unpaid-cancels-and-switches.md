# EVM-5 and EVM-30: a gateway refused switches, and cancels of pending or closed orders

**Found by:** They were known issues of 699c950e.

**How it showed:** An account whose funds were all in orders, or a key without an allowance, could not set the dead-man switch or cancel a pending order.

**Cause:** The guard excused a request only if each operation cancelled an open order.

**Fix:** One open or pending order suffices, with up to 32 closed ones. An account with orders has 64 unpaid switches, and earns one with each paid fee. A debt for unlimited renewals would need new state, and was not built.

**Second fix:** 64 switches lasted a connector 16 minutes. An account that has used them now gets 12 a minute from a reserve that the gateway's accounts share. It gains 64 a minute, which serves 16 connectors without funds for ever.
A cancel is also no longer refused because the funds for the account's other pending operations have gone since their admission.

**Cost:** Those operations may stay unpaid.

**What remains:** Others can use the reserve, and the last switch then cancels the orders. Accounts are free, so renewals for every account that cannot pay and a bound on unpaid gas exclude each other.

**Test:** `TestSwitchIsRenewedAtABoundedRateWithoutFunds`, `TestCancelIsAdmittedAfterTheFundsForPendingOperationsAreGone`, `TestCancelOfAPendingOrderNeedsNeitherFundsNorRoomInTheWindow`, `TestCancellationMayAlsoNameClosedOrders` and `TestSwitchThatProtectsAnOrderHasBoundedFreeRenewals`.
