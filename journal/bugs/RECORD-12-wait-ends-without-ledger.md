# RECORD-12: A wait fell silent if the ledger did not answer

**Found by:** A model that checked clients' records against the promises.

**How it showed:** A node dropped a transaction while its ledger link was down. The response missed its promised line by 3 s, and ended without a last one.

**Cause:** The wait asked the ledger about the dropped transaction, and a failed lookup ended it.

**Fix:** A dropped transaction that the history lacks is `unknown` at once. After any failed lookup, a last line ends the response.

**Cost:** None. The client submits it again in either case.

**Tests:** `TestDroppedTransactionIsReportedWithoutTheLedger`, `TestWaitWhoseLookupFailsEndsWithALastLine`. Both fail without the fix.
