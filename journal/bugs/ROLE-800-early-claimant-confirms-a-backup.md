# ROLE-800: a closing gave the custody role to a leaked spare key

- **Found by:** a model that tested the fix of [OPS-800](OPS-800-closed-exchange-regains-the-role.md), which had accepted this cost. No release has that fix.
- **How it showed:** A spare key handed its account over beside a running exchange, which then closed. The key became custody, although the closed exchange's nodes still ran.
  After a power loss the ledger did not resume with those nodes (L10). From a backup, one report of the key resumed it at block 153 of 168, and a final transfer was lost (L18). bd14aac3 resumed in the first case and waited in the second.
- **Cause:** On the chain, OPS-800's successor and such a key look the same. The fix trusted both.
- **Fix:** OPS-800's fix (672ee54d) was [undone](../review-role-after-a-closing.md#decision-both-fixes-are-undone).
- **Failed attempt (ba8f9d68):** Only 0.5.0 launches a successor that early. So a chain recorded its number of blocks when this release first opened it, and OPS-800's rule applied only to a handover in those blocks.
  A key that was used under 0.5.0 still got the role ([ROLE-811](ROLE-811-key-used-before-the-upgrade.md)), and the record differed between replicas ([ROLE-810](ROLE-810-replicas-disagree-on-custody.md)).
- **Rejected, by reasoning:** Waiting until the closed exchange has been silent for 2 minutes or a day: its nodes usually stop before the next launch, and the same block would be lost then.
- **Cost:** OPS-800 is open again.
- **What remains:** A key that is first used after the closing gets the role at once, and lost the same transfer at bd14aac3 (OPS-300).
- **Test:** `TestClaimantFromAfterTheUpgradeGetsNoRoleByALaterClosing`.
