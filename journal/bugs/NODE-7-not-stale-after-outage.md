# NODE-7: old state is served without `stale` after an outage

- **Found by:** a model that tested the signer node.
- **How it showed:** For up to 0.6 s after its link returned, a gateway served balances 8 to 21 blocks old as current.
- **Cause:** Any streamed block counted as an answer about the ledger's height.
- **Fix:** Only a probe ends an outage, and only after it has reported the height.
- **Cost:** A node stays `stale` for up to one probe longer.
- **Test:** `TestOldBlockAfterAnOutageLeavesTheLedgerUnreachableUntilAProbeShowsItsHeight`.

One case is open. While a node catches up, its view of the ledger's height is up to one probe old. In 1 of 4 outages, it served a lag of 4 blocks
without `stale` for 0.02 s, where 3 is the limit.
