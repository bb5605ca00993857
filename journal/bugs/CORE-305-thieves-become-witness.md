# CORE-305: after a theft, the thieves' keys became the witness for a resume

**Found by:** A model that tested 699c950e.

**How it showed:** After one transaction of the former custody and a power loss, the ledger made no block for 90 s, although the successor's signer ran (L10, L18).

**Cause:** The witness was the priority account that had sent last.

**State:** Open, in the row of [OPS-300](OPS-300-former-custody-keeps-its-role.md). A successor had a say for a while, but that [lost final blocks](SHARE-701-spare-key-confirms-a-backup.md). The operator must set `--witness`.
