# LEDGER-120: a final block was replaced while a running replica had it

**Found** by the model that reviewed the argument of LEDGER-83. Two of three replicas started from old directories, on their former machines or after `ledger recover --without-nodes`.
The third started during their leader's 10 s wait, with the newer blocks. It exited, or retried a refused copy if it had rebooted, and the leader replaced its final blocks (G8; 4 of 4 variants, without nodes).

**Cause.** Only nodes showed their signed heads to a leader.

**Fix.** A replica shows its own until it first has a leader, and before it exits because its log has diverged. The leader's accepted losses decide, as for a node.
All four variants then stop with `lost-heads.json`, in two runs each. After `--abandon-lost-blocks` the ledger continues.

A model that tested the fix found that a replica followed such a leader, and showed nothing, if both branches had equal terms (6 of 6 runs).
It now continues until a leader has checked its heads. It also shows them if it cannot replay a block, which can precede its first request at every start.
That block stays in its Raft log. `ledger recover` had reported it as the head, and all replicas then exited. It now refuses until `raft/` is deleted.

**Cost.** A replica that returns with blocks that nobody has abandoned now stops the ledger. Its own exit can take 5 s longer.

**Tests.** `TestReplicaStopsALeaderThatLacksItsFinalBlocks`, `TestFollowerStopsALeaderOfAnEqualTermThatLacksItsFinalBlocks`,
`TestReplicaThatCannotReplayABlockStopsALeaderOfAnEqualTerm` and `TestRecoveryRefusesLoggedBlocksOfAnotherBranch`.
