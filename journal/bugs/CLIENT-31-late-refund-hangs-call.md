# CLIENT-31: A rejected deposit with a late refund never returned

**Found by:** A model that tested the fixes of the API and the clients.

**How it showed:** A busy `Trader` with `ConfirmIncluded` waited until its context ended, if the refund was one block late.

**Cause:** The rejection raised the call's level to finality, but its request ended at stage `paid`. The transaction itself was final by then, so nothing asked for the refund's finality.

**Fix:** A request for finality follows while the caller still waits.

**Cost:** One more request in that case.

**Tests:** `TestRejectedCallWhoseRefundIsLateAwaitsItsFinality`, which fails without the fix.
