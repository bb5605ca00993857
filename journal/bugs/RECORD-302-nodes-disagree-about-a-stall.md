# RECORD-302: on an EVM chain, nodes disagree about a stall at one block

**Found by:** A model that ran the promise check on geth at a8db226b.

**How it showed:** At two blocks of one run on a busy machine, some nodes' `/v1/queue` said `stalled` and others' `paying` (O12).

**Cause:** The fix of [EVM-20](EVM-20-stall-after-unseen-reorg.md) treats a block that arrives within half an interval of its parent as a possible reorg's. So the answer depends on each node's arrival times.

**State:** Open. No fix was tried.

**Test:** The expected failure `TestExpectedFailureEVMNodesAgreeAboutAStallAtOneBlock`.
