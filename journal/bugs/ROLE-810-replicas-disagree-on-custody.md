# ROLE-810: replicas of one chain name different custody accounts

- **Found by:** a model that tested the fix of [ROLE-800](ROLE-800-early-claimant-confirms-a-backup.md), which caused it. **State:** fixed.
- **How it showed:** In [OPS-800](OPS-800-closed-exchange-regains-the-role.md)'s history, the first upgraded replica started from an empty disk. It named the closed exchange, and the others the running one.
  After a power loss it collected the reports, so the ledger stayed down (L10) until every replica had `--witness`. A restore from a mirror stopped in the same way.
- **Cause:** The number of blocks at the upgrade is each directory's own record. It is 0 after a restore or a copy from 0.5.0, and too low on a replica that was upgraded before the handover.
- **Fix:** That fix (ba8f9d68) and its record were [undone](../review-role-after-a-closing.md#decision-both-fixes-are-undone), so replicas without `--witness` derive the role from the blocks alone. All now name the closed exchange in this history, and the stop remains as OPS-800.
- **Rejected, by reasoning:** No block says which release made it, and a record that defaulted to the head would bring ROLE-800 back after each restore.
- **Test:** `TestRestoreKeepsTheCustodyRoleAfterAClosing`. It requires the same custody before and after a restore. The earlier expected failure required the successor, which is OPS-800.
