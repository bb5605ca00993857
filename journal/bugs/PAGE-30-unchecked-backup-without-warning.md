# PAGE-30: the page offered a replaced key as a backup while the ledger was down

**Found by:** A model that tested the fixes of 699c950e. The fix of PAGE-6 had missed this case.

**How it showed:** Another device replaced the key, and the ledger stopped. The page showed the old key's recovery phrase without any warning.

**Cause:** An outage must not prevent a backup, so a failed check was ignored. The warning appeared only if the node itself did not answer.

**Fix:** After a failed check, the form shows the warning, and offers the key only if the user submits it again.

**Test:** "a backup that the ledger cannot confirm ..." in `web/e2e/keys.test.ts`, which fails without the fix.
