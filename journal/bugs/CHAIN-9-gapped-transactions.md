# CHAIN-9: transactions behind a gap filled a relay for free

**Found by:** A model that tested 699c950e.

**How it showed:** 256 KiB of transactions without predecessors made another client's cancel wait for 8 blocks (A11).

**Cause:** The relay's pool admitted in order of arrival, and such a transaction is never posted or charged.

**Fix:** An entry behind a gap is evicted for one that can execute, or for a smaller one. Cancels, withdrawals and no-ops have 32 KiB more.

**Cost:** In a full pool, an honest transaction that overtook its predecessor can be evicted, and must be submitted again.

**Test:** `TestTransactionsBehindAGapYieldToOneThatCanExecute` and `TestOrdersLeaveRoomForCancels`.
