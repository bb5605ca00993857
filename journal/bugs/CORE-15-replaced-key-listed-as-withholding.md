# CORE-15: an operator that replaced a lost key was listed as withholding

- **Found by:** a model that tested the core.
- **How it showed:** During a stall, `withholding_signers` named it.
- **Cause:** The new key's heartbeats counted for the seated key.
- **Fix:** Only the seated key's heartbeats are evidence of withholding.
- **Cost:** None.
- **Test:** `TestHeartbeatOfAKeyWithoutASeatIsNoEvidenceOfWithholding`.
