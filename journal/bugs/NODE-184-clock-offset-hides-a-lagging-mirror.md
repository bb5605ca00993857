# NODE-184: a clock offset hid a lagging mirror

- **Found by:** a model that tested the fix of NODE-180 on real processes.
- **How it showed:** The ledger's clock was 30 s fast, or the node's 30 s slow. Behind a mirror whose delay grew to 24 s, the node was 8 blocks behind without `stale` (A2, A3).
- **Cause:** A streamed block counted as an answer of the ledger if the node's clock dated it within the last 5 s, or in the future.
- **Fix:** A block also does not count if it arrives over 5 s later, relative to its timestamp, than the promptest block did. That uses only the monotonic clock.
  If a probe names such a block as the ledger's head, the ledger's clock has fallen behind, and later blocks are compared with that one.
- **Cost:** A node whose probes all fail is also stale while the ledger's timestamps stand still in the future. One with working probes is never affected.
- **Rejected, by reading:** Letting blocks replace probes only for a bounded time, which makes a node with a current stream stale.
- **Test:** `TestLagOfAStreamIsDetectedWhileTheLedgersClockIsAhead`. In the tester's script, nodes with clock offsets of -30, 0 and 30 s are now all stale from 3 blocks on (one run).
