# REPLICA-9: a handover passed although replicas had no `producer-next.key`

**Found by:** A model that tested 699c950e.

**How it showed:** The copies were deleted after a refused attempt. The second attempt passed, and those replicas exited when it was final (L21).

**Cause:** `loadNextKey` kept the key in memory when the file was absent.

**Fix:** It drops the key unless a handover names it, and syncs the file before the replica confirms it.

**Cost:** None.

**Test:** `TestHandoverIsRefusedOnceTheLoadedNextKeyIsDeleted`. OPS-303 has the test of the sync.
