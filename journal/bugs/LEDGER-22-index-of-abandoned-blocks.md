# LEDGER-22: after an accepted loss, abandoned payments were reported as final

**Found** by a model that tested the ledger's fixes. `chain/` was restored without `index/`. A payment in no block was `final`, and the one that replaced it `unknown`.

**Cause.** The index resumed at a height, and the new blocks reuse the abandoned ones' heights and branch number.

**Fix.** The index stores the hash of its last block, and is rebuilt if the chain lacks that block. LEDGER-31 covers an index of an earlier release.

**Cost.** A crash between a fork and its indexing also caused a rebuild, until [PEAK-700](PEAK-700-fork-and-crash-delete-the-index.md).

**Tests.** `TestIndexOfAbandonedBlocksIsRebuilt`.
