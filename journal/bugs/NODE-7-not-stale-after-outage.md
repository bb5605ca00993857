# NODE-7: old state is served without `stale` after an outage

- **Found by:** a model that tested the signer node.
- **How it showed:** For up to 0.6 s after its link returned, a gateway served balances 8 to 21 blocks old as current.
- **Cause:** Any streamed block counted as an answer about the ledger's height. And while a node catches up, its view of that height is one probe old.
- **Fix:** Only a probe ends an outage, and only after it has reported the height. With that alone, 1 of 4 outages still showed a lag of 4 blocks for 0.05 s. So
  a node that has fallen behind also stays `stale` until it lacks at most one block.
- **Cost:** A node stays `stale` for up to one probe and two blocks longer.
- **Test:** `TestOldBlockAfterAnOutageLeavesTheLedgerUnreachableUntilAProbeShowsItsHeight`, `TestNodeThatFellBehindStaysStaleUntilItHasCaughtUp`.
