# EVM-20: a node that missed a reorg reported stalled payouts

**Found by:** It was a known issue of 699c950e.

**How it showed:** A node that never saw the orphaned blocks counted the new branch's blocks as missed, and clients refused a deposit.

**Cause:** A derived header has no branch number.

**Fix:** On an EVM chain, a block that arrives within half an interval of its parent may be a reorg's, so a stall then needs two more missed blocks.

**Cost:** A node that has just caught up can report a new stall one block late.

**Test:** One that replaced the test that expected the bug.

**Later:** The fix of [RECORD-302](RECORD-302-nodes-disagree-about-a-stall.md) undid this one, because nodes disagreed. The status excuses a reorg again if the node has seen it. For an unseen one the bug is open, with `TestExpectedFailureUnseenReorgIsNoStall`.
