# RECORD-302: on an EVM chain, nodes disagree about a stall at one block

**Found by:** A model that ran the promise check on geth at a8db226b.

**How it showed:** At two blocks of one run on a busy machine, some nodes' `/v1/queue` said `stalled` and others' `paying` (O12).

**Cause:** The fix of [EVM-20](EVM-20-stall-after-unseen-reorg.md) treats a block that arrives within half an interval of its parent as a possible reorg's. So the answer depends on each node's arrival times.

A node that had seen a reorg also counted from another block than one that had not.

**Fix:** On an EVM chain, the count depends only on the current chain, and two missed blocks are a stall.

**Cost:** [EVM-20](EVM-20-stall-after-unseen-reorg.md) is open again, and now on every node. On geth, 10 reorgs to an empty branch gave 9 stalled blocks. Two heights of a reorg that dropped a batch equal two heights in which no signer works, so only two of three properties can hold:

| Rule | A stall shows after 2 blocks (O12) | Nodes agree | A reorg is no stall |
|---|---|---|---|
| 699c950e: excuse a reorg that the node has seen | Yes | No | On some nodes |
| Excuse blocks that arrive at once | Mostly | No | Yes |
| Wait for 4 blocks unless one holds a post | No | Yes | Yes |
| Count every missed block (chosen) | Yes | Yes | No |

A refused deposit is safe to repeat, while one that is sent into an unreported stall may not come back.

**A failed attempt:** The first fix was the third rule. It weakened O12 in the worst case, in which no signer can post.

**A second cause:** A batch that the contract has accepted is no stall, and each node learns that from its own endpoint. In a run of the promise check on geth, three nodes that had been paused said `paying` at the last block of a stall.
A deriver now reports accepted batches only while finality holds back a height, the case for which the exemption exists. Deciding that from the heartbeats' lag was tried and dropped: they show a new lag no sooner than the batch does.

**Final fix:** No function of the blocks has all three properties, and slow finality adds a second pair of equal histories: a batch in an unfinalized block, and no batch. But two routes had one answer for two questions.
`/v1/queue` describes a block, and must be equal on all nodes. It now counts every missed block, with no exemption. `/v1/status` describes a node, and is what clients and alerts act on.
It excuses a reorg that the node has seen, as on the simulated ledger, and a batch that the contract has accepted.

| Route | A stall shows after 2 blocks | Nodes agree | A reorg is no stall |
|---|---|---|---|
| `/v1/queue` | Yes | Yes | No |
| `/v1/status` | Yes | Not promised | If the node saw it |

**Cost:** The two can differ for a few blocks. With finality after four heights, the queue said `stalled` for each batch ([STALL-700](STALL-700-slow-finality-stalls-the-queue.md)).

**What remains:** A node that never saw the replaced blocks has the inputs of one that was paused during a real stall. It reports the stall, which is the safe error (EVM-20).

**Test:** `TestReorgThatTheNodeHasSeenIsNoStallInItsStatus` covers the status. `TestTwoMissedBlocksAreAStallOnEveryNode` requires equal answers for every arrival time, with and without the orphan and a post. `TestDeriverReportsNoAcceptedBatchWhileFinalityIsPrompt` covers the second cause.
