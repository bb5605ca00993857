# ROLE-810: replicas of one chain name different custody accounts

- **Found by:** a model that tested the fix of [ROLE-800](ROLE-800-early-claimant-confirms-a-backup.md), which caused it. **State:** open.
- **How it showed:** In [OPS-800](OPS-800-closed-exchange-regains-the-role.md)'s history, the first upgraded replica started from an empty disk. It named the closed exchange, and the others the running one.
  After a power loss it collected the reports, so the ledger stayed down (L10) until every replica had `--witness`. A restore from a mirror stopped in the same way.
- **Cause:** The number of blocks at the upgrade is each directory's own record. It is 0 after a restore or a copy from 0.5.0, and too low on a replica that was upgraded before the handover.
- **Why it stays:** No block says which release made it, and a record that defaulted to the head would bring ROLE-800 back after each restore. Such a replica decides as every replica did before OPS-800's fix. The upgrade steps ask for `--witness` in this history.
- **Test:** `TestExpectedFailureSuccessorKeepsTheCustodyRoleAfterARestore`.
