# LEDGER-30: a damaged `accepted-losses.json` kept a corrupt replica from rejoining

- **Found by:** a model that tested the ledger's fixes.
- **How it showed:** With that file and `chain/` both damaged, the replica retried its copy for ever.
- **Cause:** The copy read the local file in order to add to it, and nothing set it aside.
- **Fix:** d4d9961 sets damaged constant files aside before the copy (NODE-26).
- **Test:** `TestReplicaWithDamagedConstantFilesCopiesThemAll`.
