# TOOL-14: `archive verify` accepted an archive that lacked pruned blocks

- **Found by:** a model that tested 699c950e. **Promises:** R7.
- **How it showed:** An older copy of the only archive passed, while the ledger answered 503 for a later block.
- **Cause:** The command did not know what the ledger had pruned.
- **Fix:** `/v1/headers` reports `first_stored_height`, and the archive must reach it. The command also prints the ledger's final height.
- **Cost:** A replica of an earlier release reports no height, so the check starts with its upgrade.
- **Test:** `TestVerificationRefusesAnArchiveThatEndsBelowAPrunedBlock`.
