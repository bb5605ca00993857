# LEDGER-41: signers waited on a silent replica when the head check ended

**Found** by a model that tested the fix of LEDGER-33. A minority stayed down after an outage. The signers applied the first block 2 to 4 s late, and its refund took 2 blocks.

**Cause.** The check's 503 made each signer leave the healthy replicas.

**Fix.** A block stream opens during the check, and carries only keepalives until it ends.

The first test of it hung, because it waited for keepalives through the ledger's client, which hides them.

**Cost.** None. With this fix, LEDGER-40 does not show behind a mirror of c6e7c95 either.

**Tests.** `TestNoReplicaAnswersAQueryDuringAHeadCheck` expects an open stream without a block.
