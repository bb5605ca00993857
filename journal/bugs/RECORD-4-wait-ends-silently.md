# RECORD-4: Wait ends silently

**Found by:** A model that checked recorded cluster runs.

**How it showed:** A response ended after promising another line.

**Cause:** A dropped transaction became an error that no line carried.

**Fix:** A last line reports it as `unknown`. RECORD-12 covers a ledger that does not answer.

**Cost:** None.

**Tests:** `TestDroppedTransactionEndsItsResponseAsUnknown`. A later check removed the fix and saw the failure.
