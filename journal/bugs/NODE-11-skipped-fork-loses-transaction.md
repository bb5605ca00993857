# NODE-11: a node that skips blocks takes an orphaned inclusion for final

- **Found by:** a model that read the code; a test then reproduced it. A model that tested the node showed it on real processes as NODE-22: 8 of 15
  dropped transfers were lost.
- **How it showed:** A held transaction was in a block that was not final. The node then skipped 40 blocks, among which a fork dropped it. It stayed `included`,
  left the pool, and was never resubmitted (A9).
- **Cause:** The forwarder recognized a fork only by a height that did not rise.
- **Fix:** After skipped blocks, it submits again each transaction whose inclusion was not final before. The ledger then admits it or names its block.
- **Cost:** One submission and one status query for each such transaction.
- **Test:** `TestInclusionThatWasNotFinalBeforeSkippedBlocksIsCheckedAgain`.
