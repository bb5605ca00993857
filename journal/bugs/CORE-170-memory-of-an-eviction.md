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
The figure is the kernel's peak of resident memory on a machine without swap, not a run in a control group.

**Still open:**

- The script's accounts have two or three balances, and its bids no stop. All five primary balances and the tables of listed tokens would add about 400 MiB (computed), which leaves no slack.
- Full blocks right after an eviction, or for longer than the history can index them, still cause a gap and so a second state. The start from a fetched snapshot, which also holds two, peaked at 5.5 GiB.
- The slowest block still misses its target of 1 s.

**Cost:** A stalled history can hold one more large block.

**Tests:** `TestOnlyOneBlockAboveTheBoundWaitsWithLightBlocks`, `TestOneLargeUnsavedBlockStaysWithTheSmallOnesAfterIt`, `TestLargeFrameIsAllocatedOnceAndReadAcrossItsChunks`, `TestSnapshotEncodesSmallPartsAfterLaterBlocks`,
`TestSnapshotTracksEachOrderAndControlRecordOnce`, `TestOwnerIndexSelectsEachRecordOnceAndInOrder` and `TestPackedGenesisStartsTheSameChain`. The script fails above 4 GiB.
