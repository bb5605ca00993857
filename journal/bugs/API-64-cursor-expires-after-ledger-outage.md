# API-64: A recent cursor expired after a restart and an outage of the ledger

**Found by:** A model that tested the ledger.

**How it showed:** After an outage of a minute, a restarted node answered `cursor_expired` for 30 s to a cursor that was 30 blocks old.

**Cause:** The replay that restores the blocks before the snapshot reached its timeout during the outage, and counted as failed.

**Fix:** An outage ends the replay, which starts again afterwards. The cursor gets `behind` meanwhile. NODE-130 extends that to a node that gets its blocks from peers.

**Cost:** The snapshot is loaded again after each outage.

**Tests:** `TestStreamRestoreOutlastsALedgerOutageAlsoIfPeersSupplyTheBlocks`, which fails without the fix.
