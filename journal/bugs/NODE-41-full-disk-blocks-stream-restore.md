# NODE-41: a backfill on a full disk kept streams from resuming

- **Found by:** a model that tested the fix of NODE-15.
- **How it showed:** After a restart with a full history volume, a recent cursor got `behind` for 60 s and then `cursor_expired`.
- **Cause:** The fix of NODE-15 made the restore wait for the backfill, which cannot be cancelled while it waits for disk space.
- **Fix:** A stream's restore is never refused, and waits at most 3 s for the replay slot.
- **Cost:** That reopened a part of NODE-15, until a restore could [cancel the other replays](NODE-15-replays-hold-several-states.md).
- **Test:** `TestStreamRestoreWaitsForNoOtherReplay`.
