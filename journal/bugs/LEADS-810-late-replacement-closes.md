# LEADS-810: the manual said that a late replacement can reduce its order

**Found** by a model that read bd14aac3. A late replacement that only lowers the quantity closes its order.

**Cause.** Only an amendment reduces an order in place. The manual said "replacement" for late orders, and for a stop's 3 s.

**Fix.** The manual now says "amendment" in both places. The rule is unchanged.

**Test.** `TestLateReplacementClosesItsOrderEvenIfItOnlyLowersTheQuantity`. `TestDelayedOperationsOnlyCancel` has the amendment.
