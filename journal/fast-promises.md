# Promises in the fast profile

Five promises had gained a condition or an exception when the `fast` profile was added. Two were defects.

| Promise | Gap | Result |
|---|---|---|
| A partition of the peers costs 2 blocks | Nodes waited two blocks for collectors that they could not reach. | Repaired |
| Slow signers are suspended | Only from a delay of 2 s, but nodes admit fewer orders from 1 s. | Repaired |
| Operators cannot censor orders | Withholding signers can hold the gateways at their floor. | Intended, and now brief |
| No restart replaces a final block (G8) | A signer's saved heads can be late after a power loss. | The condition was worded too widely |
| No traffic delays a batch (G7) | `fast` needs 1 Gbit/s. | That is its reference network: full blocks are 51 Mbit/s for each copy. |

**Partitions.** A node whose connected peers lack the threshold now posts at once, and without a pause between posts. With 100 simulated signers, 31 of 51 batches
had taken 3 or 4 blocks. In `kaldera simulate --profile fast --seeds 4`, all 104 now take 2, and the simulation's bound fell from 8 blocks to 2.
A link that goes silent stays open for 10 s, and a batch takes up to 4 blocks meanwhile. A shorter wait would be below the round trips between regions.

**Suspension.** Signers with 30% of the weight could delay every batch by 5 to 7 blocks. That kept each gateway's limit falling and suspended nobody, and
backpressure itself held honest slow signers in that range. Both now start at four missed blocks (`TestSteadyDelayOfOneSecondSuspends`).
A steady delay of up to 4 blocks remains without a suspension. The rules cannot tell it from distance: without region A, the round trips alone take 2.

**The floor.** Backpressure must slow orders, and it cannot tell slow signers from withholding ones. It selects no order, never limits a cancel or a withdrawal, and does not apply at the ledger.
Up to 36% of the weight is suspended after 6 s, which ends the limit. A larger share can stop payouts anyway.

**G8.** With one old disk among several, a resume copies the newest log, and needs no signer's disk. Only a single replica, or several old disks, rely on the saved heads.
Before, those cases relied on heads that were saved once a second. [No design closes that window](saved-heads.md) without letting a stalled disk stop payouts.
