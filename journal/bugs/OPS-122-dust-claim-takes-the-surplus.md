# OPS-122: one uncovered claim received all forfeited bonds

- **Found by:** a model that tested the operators' tools on real processes.
- **How it showed:** With first claims of 10,000 COIN and 1 USD, and the COIN paid in, the USD holder received all 15,000 KAL (O7).
- **Cause:** The surplus was divided by the uncovered losses. The manual says by the first claims.
- **Fix:** Each first claim gets its loss, and a part of the surplus by its whole value. `TestClaimsCoverOrdersPayoutsAndFees` had expected the bug.
- **Test:** `TestCoveredFirstClaimsShareTheSurplus`.
