# NODE-130: a restarted node without a ledger link expired a recent cursor

- **Found by:** a model that tested the node's newest fixes on real processes.
- **How it showed:** A cursor that was 70 blocks old got `behind` for 60 s, and then `cursor_expired`, also for 30 s after the link had returned (A12).
- **Cause:** The restore reads only from the ledger, but counted a missing link as an outage only if no peer supplied blocks.
- **Fix:** It waits for the link in both cases.
- **Cost:** Until the link returns or the cursor is 256 blocks old, the answer stays `behind`. A client with only this node was told to reload after a minute before.
- **Test:** `TestStreamRestoreOutlastsALedgerOutageAlsoIfPeersSupplyTheBlocks`. Its relayed case required the failed restore before.
