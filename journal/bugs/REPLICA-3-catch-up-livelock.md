# REPLICA-3: under full blocks, a follower that was stopped for minutes never caught up

**Found by:** A model that tested 699c950e.

**How it showed:** In `fast`, a follower that was stopped for 220 s copied and replayed in ever longer rounds (L10, L7).

**Cause:** After each copy, `importChain` replayed every block since the follower's own snapshot. That took longer than the 10 s of entries that the leader retains, so another copy followed.

**Fix:** `advanceLedger` continues from the ledger in memory, below any replaced block, and saves a snapshot if one is due. It uses the snapshot only if that is newer. So the rounds shrink as long as a replay is faster than production.

**Cost:** None. `Chain.Export` is unchanged, so the fix also works with a leader of an earlier release.

**Test:** `TestFollowerBehindTheRetainedLogCopiesTheChain`, whose copy includes a fork.
