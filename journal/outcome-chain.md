# The outcome chain and forced batches

## Problem

The ledger proves that a transaction is in a block, but not what the exchange made of it. A deposit may have been refunded, and a withdrawal rejected. The state
hash omits outcomes, so clients asked a second node. This entry covers the rules; the receipt's format is in [docs/receipts.md](../docs/receipts.md).

## Design

Each block's rejections and refunds are hashed in pages, and chained with the block's hash. Every batch carries the chain's value. The ledger has checked
custody's threshold on that batch, so a client needs no signer set.

The value is that of the sealing block's height less two, not of its parent as for a checkpoint. A receipt can then use the batch as soon as one signed
header holds it. The state's own `FinalHeight` would be wrong here: after a rollback it is higher on a node that saw the orphans than on one that did not.

## When a batch is forced

| Option | Result |
|---|---|
| Never | A deposit's receipt waits for the next checkpoint, up to 10 blocks. |
| In every block | An idle network signs all the time. A prototype raised a node from 6.3 to 7.8 ms a block, and the ledger from 14 to 26 ms. |
| For each final deposit, token transfer or rejected withdrawal, without a bound | A rejected withdrawal is free, so anyone adds one batch a block to a stalled custody. |
| The same, within the two positions for batches without transfers | Slow signers leave both positions to forced batches. A due checkpoint is then skipped and never repeated, so snapshots and balance proofs starve. |
| **Only while no such batch is outstanding** | Built. One position always remains for a checkpoint. |

With one position, a forced batch often has no room when it is due. The state therefore remembers that one is due until any batch is sealed. A rejected token
transfer also forces one, because its sender waits for the same proof.

## Cost

A deposit's or a token transfer's outcome is proved three blocks after its own, one block later than its inclusion is final. Withdrawals are paid in the same
block as before.

`refund-storm` with 10 nodes in lockstep, one run each:

| | 5461ec3 | Version 5 |
|---|---|---|
| The last of 20,000 refunds, in blocks | 40 | 40 |
| Withdrawal p99 behind them, in blocks | 41 | 41 |
| Unused transfer slots | 0 | 0 |
| Custody transactions in 92 blocks | 50 | 91 |

A full block of failing FOK orders took a median of 201 ms before and 255 ms with its outcome pages, in ranges of 146 to 233 and 154 to 297 ms
([method](signed-deadlines.md#cost)). The most expensive blocks have few rejections.

A network with deposits now has batches even if nobody withdraws. If its signers stop, it freezes an hour after the first unpaid batch, as it already did
for checkpoints. Several tests had relied on a custody without batches, and one of the price feed froze after 1,200 blocks.

Source: 217 lines added and 5 deleted, the audit's check included. Tests: 209 added.
