# NODE-61: a flipped bit in the ledger's `attachment` made the audit report violations

- **Found by:** a model that read the code; another reproduced it on real processes.
- **How it showed:** `kaldera audit` reported 100 violations of P4 and P5 on a healthy devnet (O8). Only a devnet's ledger has an attachment.
- **Cause:** The audit takes the exchange's genesis from that file, which had no checksum.
- **Fix:** `ledger.json` holds its checksum. A damaged file is neither served nor copied, and one of several replicas replaces it at its start.
- **Cost:** Such a start waits for another replica. Damage from before the upgrade is not noticed.
- **Tests:** `TestDamagedAttachmentIsNotServed` and `TestReplicaReplacesItsOnlyDamagedFile`.
