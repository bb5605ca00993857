# CUSTODY-3: `operator status` reported a key replacement too early

- **Found by:** a model that tested the changes of custody's authority.
- **How it showed:** Two of six owners deleted their old keys when `--until signer` returned. A fork removed the rotation, and custody froze.
- **Cause:** The command never compared the operator's key with the seated one, and read only the head.
- **Fix:** An operator has the field `seated_key`, and the finding `key_not_seated`. `--until` returns only once a block with the awaited state is final.
  A node of c6e7c95 or earlier lacks that field, so `--until signer` fails there instead of returning early.
- **Cost:** The command takes at least 2 blocks.
- **Test:** `TestDiagnoseNamesEachCause`, `TestWaitForSignerNeedsANodeThatReportsTheSeatedKey` and `TestWaitForStandingReturnsOnlyForAFinalBlock`.
