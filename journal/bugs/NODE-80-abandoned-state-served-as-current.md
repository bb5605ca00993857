# NODE-80: a node served the state of abandoned blocks as current

- **Found by:** a model that tested the ledger's recovery on real processes.
- **How it showed:** 60 s after `ledger recover --abandon-lost-blocks`, the ledger was at block 71. A node at block 201 was ready and not `stale`, and showed a deposit that the ledger no longer had (A1).
- **Cause:** The node only logged the ledger's 409 to its heads. It halts on signed evidence, which its stream gets once the ledger passes its height.
- **Fix:** After each 409, the node asks every endpoint for the leader's height and for the hash of the node's own final block. If one contradicts that block and none confirms it, the node is `stale`.
  The 409 alone does not suffice, because it may concern an earlier run's heads. The answers are unsigned, so they halt nothing. The tester's case passes.
- **Cost:** Two account queries a second for each endpoint, while the ledger answers 409.
- **Not covered:** A running node shows its heads only after 6 s without a block. The clients' warning says that later blocks may exist.
- **Later:** [NODE-96](NODE-96-live-before-branch-check.md) made the node stale before this check too.
- **Tests:** `TestNodeOnAnAbandonedBranchIsStale` and `TestBlockIsAbandonedOnlyIfNoEndpointConfirmsIt`.
