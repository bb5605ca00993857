# NODE-121: one failed stream restore made later cursors expire

- **Found by:** a model that reran the trigger of NODE-95 on real processes. That fix held in 3 of 3 runs.
- **How it showed:** After a restart, one client's cursor preceded the node's only snapshot. Another's, 44 blocks old and after that snapshot, got `cursor_expired` for 30 s (A12).
- **Cause:** The delay after a failed restore applied to all cursors.
- **Fix:** It applies only to cursors that are at least as old as the failed one.
- **Cost:** While restores fail, each later cursor can start one more.
- **Unchanged:** A node replays at most 4,096 blocks for a cursor, as [api.md](../../docs/api.md) now says.
- **Test:** `TestFailedRestoreDelaysOnlyCursorsThatAreAsOld`.
