# API-5: Final transaction pending

**Found by:** A model that tested the read path.

**How it showed:** A repeated final transaction was reported as pending.

**Cause:** Lookups trusted the stage queued.

**Fix:** They read the history unless the ledger admitted the transaction or its sequence number is unused.

**Cost:** One read of the account table for each queued transaction of a wait.

**Tests:** `TestRepeatedFinalTransactionIsNotPending`. A later check removed the fix and saw the failure.
