# NODE-64: a statement's replay delayed the repair of the history

- **Found by:** a model that read the code; another reproduced it on real processes.
- **How it showed:** After a gateway's history was damaged, it restored no block until one client's statement had ended (N14). That took 7.4 s on a chain
  of 80 full blocks, and grows with the chain.
- **Cause:** The fix of NODE-15 ran both replays in the order of their arrival.
- **Fix:** A waiting backfill cancels a statement's replay. The first block was restored after 1.7 s.
- **Cost:** The statement answers 503 once, and starts again after the backfill. A node that keeps backfilling finishes no long statement.
- **Tests:** `TestStatementReplayYieldsToABackfill`.
