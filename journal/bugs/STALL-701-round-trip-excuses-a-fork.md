# STALL-701: a node's round trips decided whether a fork counted toward a stall

**Found by:** A model that read the fix of [RECORD-700](RECORD-700-orphan-excuses-a-stall.md), which left it. Only a unit test has shown it.

**How it showed:** With blocks of 250 ms, one missed block and a fork, a node with distant peers said `paying` and one with near peers `stalled`.

**Cause:** A fork was excused while the collectors might still work, and each node derives that period from its own round trips.

**Fix:** A fork is excused only if its parent has missed no batch. When a node posts its signatures is unchanged.

**Cost:** With distant peers, a fork no longer restarts a count that has begun. At the interval of 3 s nothing changes.

**Test:** `TestForkAfterAMissIsAStallWhateverTheRoundTrip`.
