# OPS-800: the upgrade gave the custody role back to a closed exchange (open)

- **Found by:** a model that tested bd14aac3. The fix of [OPS-302](OPS-302-spare-key-takes-the-role.md) had caused it. Release 0.5.0 does not have it.
- **How it showed:** Under 0.5.0, an exchange started on the spare address during the first one's closing notice. After the closing and the upgrade, a power loss stopped the ledger, which waited for the former signers (L10).
- **Cause:** The ledger examined the predecessor only at the handover and a day later, so a later closing never counted.
- **State:** Open. Both attempts were [undone](../review-role-after-a-closing.md#decision-both-fixes-are-undone), because they lost a final block, and this hang ends with `--witness`. Step 2 of the upgrade says when to set that flag.
  On the chain, the successor and a leaked spare key look the same, so a fix needs an input from outside it. Until the flag is set, the former signers, who have no bond, can also confirm a backup (by reading).
- **First attempt (672ee54d):** While custody is closed, and is empty or has been silent for a day, its next claimant acts as custody. That caused [ROLE-800](ROLE-800-early-claimant-confirms-a-backup.md).
- **Second attempt (ba8f9d68):** The same, only for a handover from before the upgrade. That left the loss of [ROLE-811](ROLE-811-key-used-before-the-upgrade.md), and caused [ROLE-810](ROLE-810-replicas-disagree-on-custody.md).
- **Rejected, by reasoning:** Emptiness alone, which any account with an authority ends with one unit. Applying the rule before later handovers: a leaked key's claim would then keep the role from the real successor.
  Searching the predecessor's records for the first empty one, which would make the change final, but reads a month of checkpoints.
- **Other limits of the attempts:** The former signers could take the role back, and one payout to the closed custody returned it ([ROLE-801](ROLE-801-late-payout-returns-the-role.md)). A third spare key still took the role from the successor.
- **Test:** `TestExpectedFailureSuccessorGetsTheCustodyRoleOnceItsPredecessorHasClosed`, which also checks that `--witness` gives the resume to the successor.
