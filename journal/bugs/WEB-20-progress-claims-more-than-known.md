# WEB-20: two parts of a submission's line claimed more than the node knew

The model that sorted the bugs by cause found both by reading.

- **How it showed.** In tests of the server only. A halted node reported a wallet transfer as `mempool` when its query of the ledger failed, also after `included`, and when the ledger did not know it. An unpaid payout had its queue position and batch from a later block than its outcome named.
- **Cause.** `findProgressOnLedger` took every answer but an inclusion for `mempool`. `renderUnpaidPayout` read the state at its head.
- **Fix.** A failed query leaves the last stage, and an unknown transaction is `unknown`. The position is given only if the state is at the named block.
- **A third case.** The restored stage check of the promise check found 26 lines that called a transaction `queued` at the block that held it. Until the outcomes have their first block after a start, a line named the node's own head. It now names the history's (`TestLineBeforeTheFirstOutcomesNamesNoBlockThatItHasNotRead`).
- **Cost.** While the outcomes lag behind the state, an unpaid payout is `queued` without a position, although a batch may hold it.
- **Test.** `internal/node/server`, `TestHaltedNodeReportsOnlyWhatTheLedgerSaysOfATransfer` and `TestUnpaidPayoutHasNoPositionFromALaterBlock`.
