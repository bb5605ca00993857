# WEB-400: a correct heartbeat hid a signer's false one

**Found by:** The model that wrote the page's safeguards.

**How it showed:** The page showed a false state hash only until that signer's next correct heartbeat. Only the audit kept both.

**Cause:** The state held only the last heartbeat of each key.

**Fix:** From rules version 6, an operator's record keeps the block of its last false heartbeat. The API has it as `false_heartbeat_height`, and the page shows it beside the current agreement.
`health` and `hash_agreement` still describe the present, so a repaired node has no findings (O12). A record in each node's memory would not have survived a restart or a snapshot.

**Cost:** One integer for such an operator. A flag in the health's byte announces it, so every other state keeps its hash.

**Tests:** `TestOperatorKeepsAFalseHeartbeatAfterACorrectOneFromVersion6` and `TestHashAgreementKeepsAFalseHashAndDropsAnOldAgreement`.
