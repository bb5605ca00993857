# RECORD-3: Repeated transaction pending

**Found by:** A model that checked recorded cluster runs.

**How it showed:** A final transaction was pending during an election.

**Cause:** That of API-5.

**Fix:** That of API-5.

**Cost:** That of API-5.

**Tests:** `TestRepeatedFinalTransactionIsNotPending`. A later check removed the fix and saw the failure.
