# LEDGER-61: a recovered replica acknowledged blocks that it did not store

**Found** by a model that tested recoveries. Three backups of different ages were recovered, and the two older ones elected a leader. The newest counted
toward the majority without storing anything, so a final payment was replaced after the leader's loss.

**Cause.** Raft answers an append below its commit index with that index, and compares no term. After a recovery, a leader can lack that entry.

**Fix.** A replica exits if an append or a snapshot message contradicts the index and term of its last applied entry. It does not overwrite its directory, which may be the only complete one.

**Cost.** An operator must empty that directory, or recover the others from it.

**Tests.** `TestFollowerAcknowledgesNothingToALeaderThatLacksItsAppliedEntry`. The tester's script and its control pass.
