# ARCHIVE-2: A statement could hold several copies of a large state

**Found by:** A model that read the code of the archive.

**How it showed:** By reading. A statement of a pruned period replays up to eight parts at once, each with its own state.

**Cause:** Only the size of the period's first snapshot decided that. The state can grow to its maximum within the period.

**Fix:** One lock for each statement. A part holds it while it loads its snapshot, and from the first block after which its state has more than 262,144 records. The others then wait with a small state.
The sizes of the snapshots at a part's ends would not do, because a book can fill and empty between them, and the index has no sizes.

**Cost:** The parts load their snapshots in turn.

**Test:** `TestOnlyOnePartOfAStatementHasALargeState`.
