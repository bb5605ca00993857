# LAST-720: a restarted node reported a stall too early

**Found by:** A model that tested the fix of [TABLE-700](TABLE-700-restored-node-hides-a-stall.md), which caused it. No release has it.

**How it showed:** With custody held and a fork every three blocks, a restarted node said `stalled` and the others `paying` for seven blocks, in both runs.

**Cause:** The node starts from the count of missed blocks in the state, which does not show how many of them forks have excused.

**Fix and tests:** Those of [TABLE-700](TABLE-700-restored-node-hides-a-stall.md).
