# NODE-40: a recent cursor expired during a snapshot's verification

- **Found by:** a model that tested the fix of NODE-15.
- **How it showed:** A gateway that started from a fetched snapshot answered a cursor of 40 blocks before with `cursor_expired` for 30 s.
- **Cause:** The fix of NODE-15 refused the stream's restore during a verification, and a failed restore is not repeated for 30 s.
- **Fix:** A stream's restore is never refused, and waits at most 3 s for the replay slot.
- **Cost:** The restore cancels the verification; see [NODE-15](NODE-15-replays-hold-several-states.md).
- **Test:** `TestStreamRestoreWaitsForNoOtherReplay`.
