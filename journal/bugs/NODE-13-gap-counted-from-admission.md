# NODE-13: a waiting transaction is dropped as soon as its predecessor is

- **Found by:** a model that read the code; a test then reproduced it.
- **How it showed:** A transaction had waited 16 blocks behind its predecessor. When that expired, the ledger dropped it in the same block, although L6 and A9
  allow 8 blocks to fill the gap.
- **Cause:** The ledger's `isObsolete` counted from the admission, and the node's forwarder counted all blocks that omitted the transaction.
- **Fix:** Both count from the start of the gap.
- **Cost:** Both look for a gap before each pending transaction in every block, not only from its eighth.
- **Test:** `TestBlocksWithoutAPredecessorCountFromItsLoss`, `TestGapIsJudgedAnewInEachBlockAndOnlyForAdmittedTransactions`. The latter had required the
  immediate drop.
