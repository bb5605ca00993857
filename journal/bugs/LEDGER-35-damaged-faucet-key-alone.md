# LEDGER-35: a replica whose only damaged file was `faucet.key` exited at every start

**Found** by a model that tested the ledger's fixes.

**Cause.** A replica replaced that file only while it copied a directory for another reason. A damaged `accepted-losses.json` stayed in the same way, and let abandoned headers stop that replica as the leader.

**Fix.** One of several replicas copies the small files from another if either is malformed, or if the key is missing. A wrong mode or a refused access remains an error.

**Cost.** Such a start waits for another replica.

**Tests.** `TestReplicaReplacesItsOnlyDamagedFile`.
