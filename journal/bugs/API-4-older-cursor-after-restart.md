# API-4: Older cursor after restart

**Found by:** A model that tested the read path.

**How it showed:** After a restart, one cursor made older ones expire.

**Cause:** The window could be restored only once.

**Fix:** An older cursor starts another replay, and a failed one may repeat after 30 s.

**Cost:** More replays after a restart.

**Tests:** `TestOlderCursorStartsAnotherRestore`, `TestFailedRestoreIsRepeatedAfterADelay`. At first no test failed without the repetition. One now does for each part.
