# BOT-1: the user data stream repeated old fills

**Found by:** A model that tested 699c950e.

**How it showed:** After a restart with a lost or old directory, a bot counted 41 fills for 21 trades.

**Cause:** The loaded history was published, and sockets could subscribe before it was loaded.

**Fix:** A subscription to the user data stream waits until the start has settled. The store then has the block of this process's no-op, which no earlier process has seen. If a running connector loads a history that lacks records, it closes those sockets.

**Cost:** A subscription during a start waits for up to six blocks, and its socket reads nothing meanwhile.

**Test:** `TestUserStreamRepeatsNoEventAfterARestart`.

**Rejected:** Dropping the events up to a node's final height at the start. A lagging node understates it, and an acknowledged subscriber would miss events.
