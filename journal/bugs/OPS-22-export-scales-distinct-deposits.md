# OPS-22: the export cut honest late deposits as if they were recycled

**Found by** a model that tested the operators' tools. **Promises:** O7.

**How it showed.** Five traders each deposited 100 COIN after a theft, and the thieves took each deposit at once. The claims were 100 in all.

**Cause.** All second claims were scaled to custody's peak balance, which the thieves control.

**Fix.** The export follows stolen coins through the ledger's transfers, assuming that each transfer moves them first. Only deposits of those coins are scaled.
An honest trader who was paid stolen coins and deposits them is still scaled for that part.

**Test.** `TestSweptDepositsKeepTheirWholeClaimsBesideRecycledCoins` failed before the fix. `TestRecycledCoinsCountOnce` gained the transfer between the thieves' two addresses, without which a ledger could not execute it; its expectation is unchanged.
