# LEDGER-65: abandoned headers stopped the leader while one replica was down

**Found** by a model that tested recoveries. Only the stopped replica had run `--abandon-lost-blocks`.

**Cause.** The others asked for accepted losses only when such headers arrived.

**Fix.** Each replica also copies them at its start and every 5 s.

**Cost.** One small request to each other replica in that time. A replica that stops within 5 s of its start may not have been asked.

**Tests.** `TestEveryReplicaStoresAnAcceptedLoss`. The tester's script passes.
