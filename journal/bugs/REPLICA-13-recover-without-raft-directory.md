# REPLICA-13: after the documented deletion of `raft/`, `recover` refused every index but 0

**Found by:** A model that tested 699c950e.

**How it showed:** `recover --replica-index 1` said that the replica count is 1, and without an index the ledger did not resume (L11).

**Cause:** The count came from the deleted log.

**Fix:** A log without a term accepts each of the five indexes. The error that advises the deletion no longer says to omit the index.

**Cost:** A wrong index is noticed only because the ledger does not resume.

**Test:** `TestReplicasOfAnyIndexRecoverWithoutTheirRaftLogs`.
