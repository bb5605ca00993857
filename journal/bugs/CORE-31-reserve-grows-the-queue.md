# CORE-31: the payout queue grew although every transfer would fit

- **Found by:** a model that reviewed the rules; it was part of KNOWN-25.
- **How it showed:** With 450 withdrawals and 30 deposits in each block, the queue grew by 15 a block.
- **Cause:** Batches left 5 slots plus twice the deposits of the sealing block.
- **Fix:** Rules version 4 leaves 5 slots plus those deposits. The bound on a deposit's wait now comes from [CORE-30](CORE-30-deposits-wait-for-the-queue.md).
- **Cost:** A demand that grows by over 5 transfers fills one block, and the next leaves 100 slots.
- **Limit:** Beside 30 deposits, a queue gets 452 slots a block, and fewer if their number varies. Custody signs before it can know a block's deposits, so it cannot use all 470.
- **Test:** `TestQueueStaysShortWhileWithdrawalsAndDepositsFit`, which runs both versions. The promise check and the scenarios'
  `unfilled_block_count` allow twice the demand only under version 3.
