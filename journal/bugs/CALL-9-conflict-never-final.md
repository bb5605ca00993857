# CALL-9 and CHAIN-3: a call that lost its sequence number never ended

**Found by:** A model that tested 699c950e.

**How it showed:** On an EVM chain, and beyond the 524,288th ledger account, it stayed pending until its context ended (C25).

**Cause:** Only the account table could make a refusal final, and the Go client ignored its own timeout.

**Fix:** Without the table, the node looks for the consumer in its recent blocks. If they lack it, the ledger's account at one of those blocks shows that an older one has it. The Go call ends as unconfirmed if current nodes repeat such a refusal for 24 blocks (48 in `fast`) and it is 30 s old.

**Cost:** A scan of the recent blocks, and at most one read of the ledger, for each such refusal.

**Test:** `TestConflictIsFinalWithoutTheAccountTable`, `TestCallWhoseConflictNeverBecomesFinalEndsAsUnconfirmed`.

**Failed attempt:** Ending the call 30 s after the refusal. `TestResultsMatchTheChainUnderRandomFaults` showed that an outage then left unconfirmed what a later block decided.
