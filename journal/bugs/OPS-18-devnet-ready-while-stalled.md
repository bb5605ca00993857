# OPS-18: a resumed devnet is ready while deposits are refused

- **Found by:** a model that tested the operators' tools.
- **How it showed:** Once, `settlement` was `stalled` when the devnet announced readiness. It was not reproduced.
- **Cause:** By reading: readiness required only live nodes, whose new heartbeats are not yet in a block.
- **Fix:** The devnet also waits for `paying`, for at most 20 s and five intervals.
- **Cost:** Such a devnet is ready a block later.
- **Test:** `TestReadinessWaitsWhileSettlementIsStalled`.
