# LEADS-15: after a `final_fork` recovery, any reader could stop the ledger

**Found** by a model that tested leads. The ledger was restored with `--discard-watermark --without-nodes`, and all nodes had resumed on the new
branch. 500 blocks later, a client without a key posted three headers of the abandoned branch to a mirror. The ledger exited, in 3 of 3 runs. A node
that had kept its `data/` did the same.

**Cause.** As in PEERS-6: a proof of any age counted, and nothing recorded that the operators had chosen a branch.

**Fix.** `ledger recover` records the accepted loss in `accepted-losses.json`, and headers from before it then get only 409. `--abandon-lost-blocks`
also accepts a loss that `lost-heads.json` proves.

**Cost.** A ledger that an earlier release recovered with a loss needs `--abandon-lost-blocks` once.

**Tests.** `TestNodesCanStopARecoveredLedgerOnlyUntilTheLossIsAccepted`.
