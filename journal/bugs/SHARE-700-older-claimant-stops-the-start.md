# SHARE-700: an older claimant kept the ledger from starting

- **Found by:** a model that tested the fix of [ROLE-700](ROLE-700-successor-has-no-share.md), which caused it. No release has it.
- **How it showed:** A spare key was handed over, the exchange closed, and a successor launched on a third priority address. After a power loss in the next hour of blocks, `ledger run` exited with `not found`, also after `ledger recover --without-nodes` (L10).
- **Cause:** To decide whether custody was idle, the replica read its record at the claimant's handover, when that account had no authority yet.
- **Fix:** That read went with the claimant's say in a resume ([SHARE-701](SHARE-701-spare-key-confirms-a-backup.md)).
- **Test:** `TestLedgerResumesIfAClaimantIsOlderThanCustodysAuthority`.
