# OPS-800: the upgrade gave the custody role back to a closed exchange

- **Found by:** a model that tested bd14aac3. The fix of [OPS-302](OPS-302-spare-key-takes-the-role.md) had caused it. No release has it.
- **How it showed:** Under 0.5.0, an exchange started on the spare address during the first one's closing notice. After the closing and the upgrade, a power loss stopped the ledger, which waited for the former signers (L10).
- **Cause:** The ledger examined the predecessor only at the handover and a day later, so a later closing never counted.
- **Fix:** While custody is closed, and is empty or has been silent for a day, its next claimant acts as custody. Since [ROLE-800](ROLE-800-early-claimant-confirms-a-backup.md), that applies only to a handover from before the upgrade.
- **Rejected, by reasoning:** Emptiness alone, which any account with an authority ends with one unit. Applying the rule before later handovers: a leaked key's claim would then keep the role from the real successor.
  Searching the predecessor's records for the first empty one, which would make the change final, but reads a month of checkpoints.
- **Cost:** The change is not final: the former signers can take the role back, which they had kept before. After a closing beside a hostile claimant from before the upgrade, the export can ask for `--witness`.
  Without that flag, such a claimant can confirm a backup from between the closing and the next launch, if no node or mirror objects. Before, the former signers, who have no bond, could confirm it.
- **What remains:** A third spare key still takes the role from such a successor, as it did from the closed exchange.
  Rules version 5 refunds no late deposit, so one payout to the closed custody returns the role to it until its nodes have been stopped for a day ([ROLE-801](ROLE-801-late-payout-returns-the-role.md)). `--witness` prevents all of this, and the upgrade steps now say what to compare.
- **Test:** `TestClaimantTakesTheCustodyRoleOnceItsPredecessorHasFinishedClosing`.
