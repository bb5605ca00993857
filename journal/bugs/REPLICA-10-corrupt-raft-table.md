# REPLICA-10: one flipped bit in `raft/` made a replica exit at every start

**Found by:** A model that tested 699c950e.

**How it showed:** The damage lay among discarded entries. The replica exited 15 times in 30 s and never renamed `raft/` (L25, L10).

**Cause:** A start skips those entries. A compaction then read them and ended the process without a marker.

**Fix:** Any corrupt read leaves `raft/corrupt`, and `OpenRaftLog` reports that as corruption, so the replica renames the log and rejoins.

**Cost:** An operator who restores the damaged file of a single replica must remove the marker, as the error says.

**Test:** `TestDamageAmongDiscardedEntriesFailsTheNextStart`.
