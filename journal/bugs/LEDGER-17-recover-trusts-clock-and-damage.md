# LEDGER-17: three gaps in `ledger recover`

**Found** as leads by a model that tested the ledger's fixes, and reproduced in the tests below.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a recovery with the clock a year ahead, a node's proof of a later loss stopped nothing. | Every header dated before the recovery counted as abandoned. | While that date is in the future, the first block after the recovery is the bound. The heights that `lost-heads.json` proved stay abandoned. | `TestRecoveryWithAClockAheadAcceptsNoLaterLoss` |
| A directory with `chain/corrupt` was recovered. Its start then renames the chain on which the recovery relied. | Only a start read the marker. | The command refuses it while the damage remains (LEDGER-20). | `TestRecoveryRefusesAChainThatIsMarkedCorruptUntilItIsRepaired` |
| A recovered replica lost its confirmation at the start. | A watermark that matched the directory kept its incarnation, although another replica knew a later one. | Each recovery begins an incarnation. A revocation stores the one that caused it, so the next exceeds it whatever the clock says. | `TestRecoveryOutranksTheWatermarkOnAnotherMachine` |

**Cost.** A damaged directory needs a repair or an undamaged copy. `TestRecoveryRaisesTheTermUnlessAPublishedEntryIsMissing` now also expects the new incarnation.
