# CORE-3: a suspension seated a lost key and stopped payouts

- **Found by:** a model that tested the core.
- **How it showed:** With 11 signers, a replacement key's first heartbeat reinstated the lost key and removed a running signer.
- **Cause:** That of [OPS-2](OPS-2-lost-key-reinstated.md).
- **Fix:** The same.
- **Cost:** The same.
- **Test:** `TestHeartbeatOfANewKeyDoesNotReinstateTheLostKey`.
