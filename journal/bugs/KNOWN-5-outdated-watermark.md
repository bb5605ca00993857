# KNOWN-5: a replica on its former machine trusted an old watermark

**Found** in the journal, and reproduced by a model that tested the ledger. The replica elected a lagging one, and a final block was replaced.

**Cause.** A watermark is current only on the machine where the replica last ran, and nothing told the former machine.

**Fix.** A replica that is confirmed without its watermark begins a new incarnation, which a majority of the others store in their watermarks first. A starting replica asks a majority, and discards its confirmation if one knows a later incarnation.

**Cost.** One more round of queries at a start, up to 2 s while a replica is silent. Replicas of earlier releases store no incarnations. A single replica has nobody to ask; LEDGER-16 lets the nodes stop it.

**Tests.** `TestReplicaOnItsFormerMachineDoesNotElectALaggingOne`.

**Other options.** An entry in the Raft log would be lost with a restored disk, and the returning replica would need the log before it could ask.
