# RECORD-302: on an EVM chain, nodes disagree about a stall at one block

**Found by:** A model that ran the promise check on geth at a8db226b.

**How it showed:** At two blocks of one run on a busy machine, some nodes' `/v1/queue` said `stalled` and others' `paying` (O12).

**Cause:** The fix of [EVM-20](EVM-20-stall-after-unseen-reorg.md) treats a block that arrives within half an interval of its parent as a possible reorg's. So the answer depends on each node's arrival times.

A node that had seen a reorg also counted from another block than one that had not.

**Fix:** On an EVM chain, the count depends only on the current chain. Two missed blocks are a stall once a block holds a signer's post, which a reorg's blocks lack because they appear at once. Without any post it takes four.

**Cost:** If no signer can post, a stall is reported 2 blocks later than O12 says. No function of the chain does better: those two blocks equal those of a reorg that dropped the batch.

**What remains:** The exemption for a batch that the contract has accepted still comes from each node's own endpoint.

**Test:** `TestReorgIsNoStallButTwoMissedBlocksAre` now requires equal answers for every arrival time, with and without the orphan. It replaces the expected failure.
