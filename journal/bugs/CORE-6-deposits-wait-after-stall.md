# CORE-6: after a stall, queued withdrawals delayed deposits by 7 blocks

- **Found by:** a model that tested the core.
- **How it showed:** 8,000 withdrawals queued in a stall. Of 30 deposits after it, 10 missed 7 blocks, against at most 5.
- **Cause:** Four full blocks of custody showed no demand, so the batches that they sealed, four blocks ahead, left only 5 slots each.
- **Fix:** In rules version 4, a full anchor means an unknown demand whenever the batch is for a later block than the next. It then leaves 100 slots.
- **Cost:** 285 slots after each such stall, so a long queue can take one more block. `TestBacklogFillsEveryBlockUpToItsReserveAfterOutage`, `TestQueueDrainsAfterAnOutageLongerThanAnyTimeout` and the scenario `signer-rotation` expected the blocks of 495 that caused the delay, and now expect 400.
- **Test:** `TestDepositsAfterAStallMissAtMostFiveBlocks`: 7 blocks under version 3, and 3 now.
- **Lead:** A random model of the outbox, with 1,500 seeds for each case, gave at most 5 blocks with stalls alone. With evictions it gave 6, and with both 7, not counting blocks
  of over 400 refunds. Refunds then take a reserve that was meant for the waiting deposits, or fill the anchor and hide their demand. [CORE-30](CORE-30-deposits-wait-for-the-queue.md) fixes that.
