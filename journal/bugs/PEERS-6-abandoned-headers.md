# PEERS-6: headers of abandoned blocks let any reader stop the ledger

**Found** by a model that tested peers. After an accepted loss, three public headers stopped each leader, at any later time.

**Cause.** Nothing recorded that the operators had accepted the loss.

**Fix.** `ledger recover` records its time in `accepted-losses.json`. Older headers then get only 409. After `--without-nodes` or `--discard-watermark` that starts once the nodes have had 10 s to object, and after `--abandon-lost-blocks` at once. A leader asks the other replicas for their records before it stops.

**Cost.** A node that returns later than that halts alone, and no longer stops the ledger.

**Tests.** `TestNodesCanStopARecoveredLedgerOnlyUntilTheLossIsAccepted` and `TestLeaderLearnsOfALossThatAnotherReplicasOperatorAccepted`.

**Other options.** Recording heights would also excuse a later loss at the same heights.
