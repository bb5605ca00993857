# LEADS-4: A waiting command blocked `cancel --all`

**Found by:** A model that followed earlier testers' leads.

**How it showed:** A transfer held the key file's lock while its gateway had no ledger.

**Cause:** Every command waited for that lock silently and without a bound.

**Fix:** After 2 s a command prints a notice. A cancel, the switch and a revocation then proceed, and repeat themselves if they lose their sequence number. A lock for each lane was rejected, because a withdrawal shares the cancel's lane.

**Cost:** The other command can then fail with a conflict, which is safe to repeat.

**Tests:** `TestCancelDoesNotWaitForACommandThatHoldsItsKey`.
