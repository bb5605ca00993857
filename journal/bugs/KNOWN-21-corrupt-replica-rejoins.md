# KNOWN-21: a corrupt replica did not rejoin by itself

**Found** in the journal. A replica with a corrupt table exited at each start until its directory was emptied.

**Cause.** Every corruption ended the process.

**Fix.** One of several replicas renames a corrupt `chain/` or `raft/` at its start, and copies from the others. Corruption that it finds later stops it and leaves a marker for the next start. The watermark and the rules for joining still decide when it may vote.

**Cost.** Disk space for the renamed directory.

**Tests.** `TestCorruptReplicaRejoinsAHealthyMajority`.

**Other options.** Two cases still need an operator: a rebooted single replica, and a reboot while one of three is down. Nodes can prove that a directory is old, but their silence does not prove that it is the newest.
