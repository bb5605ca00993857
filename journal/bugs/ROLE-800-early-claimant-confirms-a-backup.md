# ROLE-800: a closing gave the custody role to a leaked spare key

- **Found by:** a model that tested the fix of [OPS-800](OPS-800-closed-exchange-regains-the-role.md), which had accepted this cost. No release has that fix.
- **How it showed:** A spare key handed its account over beside a running exchange, which then closed. The key became custody, although the closed exchange's nodes still ran.
  After a power loss the ledger did not resume with those nodes (L10). From a backup, one report of the key resumed it at block 153 of 168, and a final transfer was lost (L18). bd14aac3 resumed in the first case and waited in the second.
- **Cause:** On the chain, OPS-800's successor and such a key look the same. The fix trusted both.
- **Fix:** Only 0.5.0 launches a successor that early. So a chain records its number of blocks when this release first opens it, and OPS-800's rule applies only to a handover in those blocks. Any later claimant is treated as at bd14aac3.
- **Rejected, by reasoning:** Undoing OPS-800's fix, which would leave a running exchange's resume to signers without a bond.
  Waiting until the closed exchange has been silent for 2 minutes or a day: its nodes usually stop before the next launch, and the same block would be lost then.
- **Cost:** One record in the chain's database, which 0.5.0 ignores. A replica that copies from another gets it. A restored chain, or one that this release copied from a replica of 0.5.0, records 0, so OPS-800's network then needs `--witness` ([ROLE-810](ROLE-810-replicas-disagree-on-custody.md)).
- **What remains:** A key that was used under 0.5.0 still gets the role at a later closing ([ROLE-811](ROLE-811-key-used-before-the-upgrade.md)); the upgrade steps ask for `--witness` if there is a claimant.
  A key that is first used after the closing gets it at once, and lost the same transfer at bd14aac3 (OPS-300).
- **Tests:** `TestClaimantFromAfterTheUpgradeGetsNoRoleByALaterClosing` and `TestLegacyBlockCountIsRecordedOnceAndCopiedByAnImport`. OPS-800's test now upgrades after the handover, with the same expectations.
