# CORE-170: An eviction took a node of `fast` to 6.2 GiB

**Found by:** `scripts/bench-full-state`.

**How it showed:** A node with 3 million accounts and a million bids peaked at 3.5 GiB, and at 6.2 to 6.7 after the eviction of the whole book.

**Cause:** We expected copies of the payouts. The heap profile showed every table of the state twice. The eviction alone exceeded the bound of the history's backlog,
so the next four blocks pushed it out, and the backfill loaded a second state to replay it. The rest of the profile had these avoidable parts:

| Part | MiB | Change |
|---|---|---|
| The second state | 2,200 | One block counts for at most half of the bounds of the feed's backlog and of the unsaved blocks. |
| The genesis allocations, which after a relaunch are every account | 325 | The node keeps their encoding, of 90. |
| The history's frame, in one growing buffer and then its copy | Twice 330 and more | It is built in chunks. |
| The stream's maps by owner | 220 | A hash table without keys |
| Each snapshot's encoding of the payouts, and a copy | About twice 110, computed | The capture shares the payouts, and encodes them in parts. |

A snapshot also copies each overwritten order only once now, and its bound counts bytes. The changes were measured together.

**Result:** The script's node peaked at 3.61 GiB while it evicted 958,332 bids, saved snapshots, and served them and a stream. A gateway peaked at 3.62 with about 850,000.

In a control group of 4 GiB without swap, the node survived two runs, with resident peaks of 3.72 and 3.62 GiB. The first was audited, without a violation. The file cache filled the rest of the group.
For lack of disk space, the node's data was on a loop device in memory, its history had 2 GiB, and the script's start from a fetched snapshot was left out.

**A gap under that limit:** Restarted without its history, the node was killed for lack of memory within 6 s of the start of its backfill, and every restart would repeat that.
A backfill now fails, and tries again after 30 s, while twice the live heap plus 256 MiB exceeds the machine's memory or the group's limit. The same restart then stayed live and signing for the 55 s of the test, at a peak of 3.46 GiB.
Our first estimate counted the state as three quarters of the live heap. That node was killed too: after a start, nearly all of the 2.0 GiB are state.
A [review](../review-late-fixes.md) found that a limit of 256 MiB then refused every backfill, even with 2 MiB of live heap. A heap of up to 32 MiB is no longer checked.

**Still open:**

- The script's accounts have two or three balances, and its bids no stop. All five primary balances and the tables of listed tokens would add about 400 MiB (computed), which leaves no slack.
- Full blocks right after an eviction, or for longer than the history can index them, still cause a gap. Only a machine with enough memory fills it, and the check precedes the load, so a state that grows meanwhile can still exhaust one.
- The other second states have no such check. The start from a fetched snapshot, which also holds two, peaked at 5.5 GiB.
- The slowest block still misses its target of 1 s.

**Cost:** A stalled history can hold one more large block.

**Tests:** `TestOnlyOneBlockAboveTheBoundWaitsWithLightBlocks`, `TestOneLargeUnsavedBlockStaysWithTheSmallOnesAfterIt`, `TestLargeFrameIsAllocatedOnceAndReadAcrossItsChunks`, `TestSnapshotEncodesSmallPartsAfterLaterBlocks`,
`TestSnapshotTracksEachOrderAndControlRecordOnce`, `TestOwnerIndexSelectsEachRecordOnceAndInOrder`, `TestPackedGenesisStartsTheSameChain`, `TestBackfillLoadsNoStateUntilItFitsInMemory` and `TestSecondStateIsRefusedOnlyAboveTheCapacity`. The script fails above 4 GiB.
`TestExpectedFailureFullestStateFillsAGapWithinFourGiB` shows that the fullest state keeps its gap within 4 GiB. No test shows the crash or the slowest block, which depend on the machine.
