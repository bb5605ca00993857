# NODE-95: a refused stream restore preempted a backfill

- **Found by:** a model that read the fix of [NODE-15](NODE-15-replays-hold-several-states.md), of which it is a regression.
- **How it showed:** In a test, a restore of 4,097 blocks cancelled the running replay, and then gave up. A client could repeat that every 30 s, in the 256 blocks after a start.
- **Cause:** The limit of 4,096 blocks was checked on the loaded chain, inside the replay slot.
- **Fix:** The restore first checks the limit against the list of snapshots.
- **Limit:** A restore that discovers an invalid snapshot has already preempted the backfill. It removes that snapshot from the list.
- **Test:** `TestStreamRestoreAboveItsBlockLimitPreemptsNoReplay`.
