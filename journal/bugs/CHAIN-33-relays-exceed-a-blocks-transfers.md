# CHAIN-33: two relays together sent more than a block's transfers

**Found by:** A model that tested the fixes of the EVM chain. 699c950e has it too.

**How it showed:** `scenario run signer-rotation --evm` exited with 1 with 10, 13 or 25 nodes. One block paid 800 transfers, so the last 200 came a block sooner than the trace expects.

**Cause:** A relay sends at most 500 transfers for one block, but did not count those of a batch that it knew only from another relay's pending call. The first guess was that the trace was too exact.

**Fix:** It counts them. The audit and the scenarios also count no negative number of unused slots, because a stranger can still put two batches into one block.

One rerun on a busy machine ended at block 1, because the scenario took a deriver's 503 for a failure. It now waits for that deriver.

**Cost:** Such a pair of batches takes two blocks, as it does when one relay has both.

**Test:** `TestAnotherRelaysBatchCountsTowardTheTransfersOfABlock`. The scenario passes with 10, 13 and 25 nodes.
