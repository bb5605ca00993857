# CLIENT-601: A Go order waited for another call's handshake with a frozen node

**Found by:** A model that tested the fix of STREAM-4, which caused it. It was in no release.

**How it showed:** A client had been without a stream for 30 s, and two of its three nodes froze. The orders that followed a cancel took up to 5.3 s. With 699c950e they took 1.0 s.

**Cause:** An order waits for a handshake in progress, to save its read. Nothing but the handshake's timeout ended that wait.

**Fix:** The wait is watched like the read that it replaces. The orders then took 1.0 s in two runs, and 4.0 s in one on an overloaded machine.

**Test:** `TestOrderDoesNotWaitForTheHandshakeOfAFrozenNode`.
