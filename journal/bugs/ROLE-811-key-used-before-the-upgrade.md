# ROLE-811: a spare key that was used under 0.5.0 gets the custody role at a closing

- **Found by:** the model that fixed [ROLE-800](ROLE-800-early-claimant-confirms-a-backup.md), by reading; another model ran it. The fix of [OPS-800](OPS-800-closed-exchange-regains-the-role.md) caused it. **State:** fixed.
- **How it showed:** A leaked spare key handed its account over under 0.5.0. The ledger was upgraded without `--witness`, and the exchange closed.
  With the nodes stopped, the key confirmed a backup at block 152 of 167, and a final transfer was lost (L18). With the disk intact and the nodes running, its silence blocked the resume (L10).
- **Cause:** On the chain, that key and OPS-800's successor look the same.
- **Fix:** OPS-800's fix (672ee54d) and its repair (ba8f9d68) were [undone](../review-role-after-a-closing.md#decision-both-fixes-are-undone).
- **Cost:** OPS-800 is open again.
- **Test:** `TestSpareKeyFromBeforeTheUpgradeHasNoSayInAResume`.
