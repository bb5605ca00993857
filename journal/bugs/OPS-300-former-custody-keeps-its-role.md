# OPS-300, 301, 302, 305 and CORE-304, 305, 306: every priority account counted as custody for ever

**Found by:** Two models that tested 699c950e.

**How it showed:**

| Ids | Failure |
|---|---|
| OPS-300, CORE-304 | After a theft, the thieves filled every transfer slot from the former custody, so the successor paid nothing (L4). |
| OPS-301 | A closed exchange's keys owned most shards, so full blocks delayed the successor's payouts (G7). |
| OPS-302 | After `key rotate`, the spare key alone approved a producer handover, or blocked a resume (L21, L10). |
| OPS-305, CORE-305, CORE-306 | A closed exchange or the thieves became the witness by sending last, so the ledger did not resume (L10, L18). |

**Cause:** Priority, shards, the witness and the signers' time each read the list of `ledger init --priority` in its own way.

**Fix:** All use one account: the priority account that was handed to operators last, or `--witness`. See [the design](../ledger-custody-succession.md).

**Cost:** Two exchanges on one ledger no longer both have priority, and `genesis assemble` refuses to take it from an open one. `--witness` now also moves the priority.

**Tests:** `TestOnlyCustodyHasPriorityAlsoForPendingTransactions`, `TestCustodyCannotExcludeTheHandoverOfASpareAccount`, `TestRotatedSpareKeyDoesNotBecomeCustody`,
`TestOnlyTheAccountThatWasHandedOverLastOwnsShards`, `TestAssembleDoesNotTakeThePriorityOfARunningExchange`, `TestSuccessorTakesPriorityBeforeItNeedsTransferSlots` and
`TestFormerCustodyCannotReturnUnlessItIsTheWitness`. The last replaces `TestOnlyThePriorityAccountThatSentLastReports`, which asserted the faulty rule.

**What remains:**

- Since the fix of [OPS-302](OPS-302-spare-key-takes-the-role.md), thieves who keep sending retain the role until `--witness` names the successor. No rule on the chain alone can prevent both, but the successor [has a share](ROLE-700-successor-has-no-share.md).
- A successor on an address that is no priority account needs `--witness`.
- A closed or robbed exchange keeps the role until it has a successor.
