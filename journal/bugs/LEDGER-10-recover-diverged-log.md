# LEDGER-10: `ledger recover` accepted a directory that lacked a node's block

**Found** by a model that tested the ledger. A former leader had logged a fork without a majority. Its recovery replaced three blocks of a node, one of them final.

**Cause.** `--node` compared only the height, and `--heads` only the first of three headers.

**Fix.** Every given block is compared by hash. One that differs must not be final, and must be an orphan of a recorded fork that ends above the node's head, or the twin of a split.

**Cost.** `--node` needs a node that serves its head block. For a syncing one, use `--heads`.

**Tests.** `TestRecoveryAcceptsADifferentBlockOnlyAfterAFork`.
