# CALL-30: a Go cancel failed a ladder of another market

**Found by:** A model that tested the fixes of 699c950e. The fix of [CALL-10](CALL-10-cancel-overtakes-read.md) caused it.

**How it showed:** On an idle network, a trader sent ladders in KAL/COIN while other goroutines cancelled orders in ORE/COIN. 3 of 19 ladders failed with `ErrOverloaded`, and none with the client of 699c950e.

**Cause:** A cancel by id names no market, so it failed every ladder that was still reading.

**Fix:** The cancel is still sent at once. A worker reads the order's market, and the ladder waits for that read. It fails if the market is its own or stays unknown, or once 64 such ids have been read for it.
A ladder that already waits for credit fails as before.

**Failed attempt:** The cancel waited up to 250 ms for the ladder, much as TypeScript's does for 1 s. A test showed that this breaks the promise that a cancel waits for no earlier call.

**Cost:** One read for each cancelled id while a ladder is reading.

**Not changed:** Of two concurrent renewals of the dead-man switch, the earlier can fail (3 of 30 did). The later one would have undone it, and has set the switch.

**Test:** `TestCancelByIDFailsAReadingLadderOnlyInTheMarketOfItsOrder`. In five runs of the workload, none of 73 ladders failed.
