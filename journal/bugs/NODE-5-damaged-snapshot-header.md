# NODE-5: a damaged snapshot header makes a node accuse the signers

- **Found by:** a model that tested the signer node.
- **How it showed:** The node stopped signing, deleted its snapshots and never finished its verification.
- **Cause:** The verification's target came from a header that no checksum covers.
- **Fix:** The target comes from the newest snapshot that loads.
- **Cost:** A restart during a verification loads that snapshot twice.
- **Test:** `TestDamagedSnapshotHeaderIsNoTargetOfTheVerification`.
