# CORE-403: two closed exchanges on one EVM chain return a transfer to each other

**Found by:** A model that read the [refunds after a closing](../late-refunds.md). It has not been run.

**Cause:** A closed exchange ignores a transfer with a refund's memo, but a token transfer has no memo.

**Options,** of which only the third was built:

| Option | Why not |
|---|---|
| Keep a sender's repeated late deposit | A wallet that repeats its mistake would lose coins that it now gets back. |
| Take a fee from each late refund | Every late depositor would pay, and the cycle would last for amount / fee rounds. |
| Keep a transfer from a listed predecessor | `genesis export` supports no EVM chain, and only one of the two could list the other. |
| Let the deriver mark a transfer whose sender has logged a batch | It changes the frozen derivation, and an open exchange would refund what it now credits. |

**Attempt:** Three lines made `canRefundLateDeposit` refuse a sender in `Genesis.Predecessors`, and the test below no longer showed the bug. But only `genesis export` fills that list, so no EVM exchange that the tools launch has one.
The change would have passed the test and ended no real cycle, so it was dropped.

**Bound:** One batch every 30 s for each exchange, which any stranger can also cause with dust. It ends when either exchange's signers stop. No coin is lost that a fix would save: ending the cycle leaves the transfer in one custody.

**Test:** `TestExpectedFailureClosedExchangeReturnsNoRefundWithoutAMemo` shows one half of the cycle in the state machine. No two exchanges were run on one chain.
