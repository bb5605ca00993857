# OPS-303: a power loss left replicas with an empty `producer.key`

**Found by:** A model that tested 699c950e.

**How it showed:** `producer-next.key` was copied to two replicas as `cp` does, a handover followed, and the machines lost power within 30 s. Both had an empty key file and refused to start (L10, L21). `ledger restore` also returned before the copied `producer.key` was durable.

**Cause:** Nothing synced the key files that an operator copies into a directory.

**Fix:** REPLICA-9 added the sync of the next key. `Directory.SyncFile` now also covers `producer.key` at each start, and in `ledger restore`.

**Cost:** Two syncs at each start.

**Tests:** `TestReplicaSyncsTheKeyFilesThatAnOperatorHasCopied` and `TestSaveKeySyncsAFileThatAlreadyHoldsTheKey`.
