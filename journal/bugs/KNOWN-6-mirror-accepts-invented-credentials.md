# KNOWN-6: invented credentials take a mirror's slots for signers

- **Found by:** the project's journal.
- **How it showed:** Requests with any credential delayed a signer behind a mirror.
- **Cause:** A mirror did not know the signers' keys.
- **Fix:** It reads the priority accounts' authorities from its upstream and verifies credentials as a replica does. Deriving the keys from its blocks would
  need a scan of the chain at each start, and an upstream can delay any request anyway.
- **Cost:** One query for each block, at most one a second. A new key gets precedence up to a second after its rotation.
- **Test:** `TestExcessQueriesAreRefusedAndDelayNoSubmissionOrSigner`, `TestMirrorLearnsTheSignersKeys`.
