# LEDGER-303: `--witness` turned earlier excused delays into a violation

**Found by:** A model that tested the fixes of 699c950e. The change to [one custody account](../ledger-custody-succession.md) caused it, and no release has it.

**How it showed:** The chain of `refund-storm-no-priority` passed its audit. After a restart of the ledger with `--witness`, which `genesis verify` recommends,
the same blocks violated P2, and the audit blamed a partition.

**Cause:** The audit took the custody account at the head to have had priority in every block.

**Fix:** It uses only the priority accounts of the ledger's genesis, as 699c950e did.

**Second fix:** Since [OPS-302](OPS-302-spare-key-takes-the-role.md), a successor on a priority account can run without the role. The audit knows that if the account that holds the role
had an authority at the successor's start. `TestSuccessorLacksPriorityWhileItsPredecessorHoldsTheRole` shows it. Once the role has moved, it again assumes priority in every block.

**What remains:** The ledger does not record when `--witness` changed. The audit still excuses filled blocks for an unlisted witness, and does not for a priority account that has lost the role.

**Tests:** `TestWitnessAtTheHeadDoesNotImplyPriorityInEarlierBlocks`.
