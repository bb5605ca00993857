# KNOWN-21: a corrupt replica did not rejoin by itself

**Found** in the journal. A replica with a corrupt table exited at each start until its directory was emptied.

**Cause.** Every corruption ended the process.

**Fix.** One of several replicas renames a corrupt `chain/` or `raft/` at its start, and copies from the others. Corruption that it finds later stops it and leaves a marker for the next start. The watermark and the rules for joining still decide when it may vote.

**Cost.** Disk space for the renamed directory.

**Tests.** `TestCorruptReplicaRejoinsAHealthyMajority`.

**Other options.** Two cases still need an operator: a rebooted single replica, and a reboot while one of three is down. Nodes can prove that a directory is old, but their silence does not prove that it is the newest.

**No safe fix exists.** In a second history, the rebooted replica made three more blocks, alone or with the one that is now down, while the third and all signers were cut off.
Its disk was then restored. Every running process and every reachable disk is the same in both histories, and a client may hold a final block of the second.
So any rule that resumes in the first breaks G8 in the second. [LEDGER-84](LEDGER-84-adoption-beside-an-old-replica.md) measured the loss that resuming beside an old release causes.

**Since then,** [epochs](../ledger-epochs.md) have replaced this mechanism, and that entry says what remains.
