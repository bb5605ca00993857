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

## The export requires the witness

After the fix of [OPS-302](OPS-302-spare-key-takes-the-role.md), the relaunch on a spare address left the role with the thieves. A power loss then stopped the ledger, and they could confirm an old backup (L10).
No rule on the chain alone prevents both, and [an attempt](SHARE-701-spare-key-confirms-a-backup.md) lost a final block.

- **Fix:** The export has proved the theft, and the ledger has not. So the export refuses to hand over a spare address while the robbed account is the ledger's custody, and prints the flag. The ledger is unchanged.
- **Cost:** The relaunch that 0.5.0 documents needs a restart of the replicas first. The scripts of OPS-5 and CORE-304 got that step in copies, with the same verdicts. A dry run, and an export after a closing, work as before.
- **Rejected, by reasoning:** Refusing every address. The ledger's operator could then prevent any relaunch, and an unlisted address had no say in 0.5.0 either.
  Exempting a robbed account that is closed and empty: the thieves can change that between the check and the handover.
- **Measured:** On real processes, a script set the flag only if the export asked for it, and then simulated a power loss. The ledger had not resumed after 75 s at bd14aac3, and resumed and paid with the fix (one run each).
- **Test:** `TestExportAfterATheftHandsOverASpareAddressOnlyOnceItIsTheWitness`.

## What remains

- The flag is not stored, and the export sees only the replica that answers. A start without it returns the role to thieves who have sent anything, and leaves the successor [a share](ROLE-700-successor-has-no-share.md). So does an upgrade after a relaunch under 0.5.0.
- A successor on an address that is no priority account needs `--witness`, and only the export's summary says so.
- A closed or robbed exchange keeps the role until it has a successor.
