# OPS-4: `audit --node` panicked if that node was far behind

**Found by** a model that tested the operators' tools. **Promises:** O8.

**How it showed.** With a node over 4,096 blocks behind, the audit ended in a nil pointer dereference and reported nothing.

**Cause.** It read the nodes after the replay, which had by then compacted the blocks to compare. Attestations of such blocks were never compared.

**Fix.** It reads the nodes first, and a compaction keeps the checkpoints that they name. Listing the node as not compared would pass a wrong node.

**Cost.** If a saved state has already compacted those blocks, the audit replays from the start block.

**Test.** `TestNodeBehindTheRetainedBlocksIsCompared` panicked before the fix.
