# CLIENT-197: The example market maker renewed its switch from one node's height

**Found by:** A model that tested the fix of CLIENT-190, by reading the code. It was not reproduced on real processes.

**Cause:** The renewal counted from the height in the account's controls, so two honest nodes could not override a false one (CLIENT-91).

**Fix:** It counts from `Trader.GetCurrentHeight`. As with an order's expiry, a dispute between two nodes is not reported.

**Cost:** One comparison for each renewal, which [CLIENT-250](CLIENT-250-market-maker-waits-for-a-current-node.md) bounds.

**Test:** `TestRenewalCountsFromTheComparedHeight` fails without the fix.
