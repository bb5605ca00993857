# LEDGER-230: a rejected loss stayed in force

**Found** by a tester (a model), in 4 of 4 runs on real processes. Replicas 1 and 2 were recovered from old backups with `--discard-watermark`. Replica 0 returned with a newer backup and stopped them.
The operator followed the runbook, and recovered replica 0 without accepting a loss. That ledger awaited no signer, replaced final blocks, and answered 409 to a signer that showed them after 25 s.

**Cause.** Every replica copies the others' accepted losses, also the one that objects. `Recover` kept the copy, whose timestamp bound covers all earlier blocks.

**Fix.** A recovery without `--abandon-lost-blocks` removes each loss that was accepted at another height than the recovered head's, unless that head follows the loss.
An unconfirmed start does the same for a loss below its head. It keeps a higher one, which its Raft log may still reach.

**Tests.** `TestRecoveryKeepsACopiedLossOnlyAtItsHeight` and `TestUnconfirmedStartRemovesOnlyALossBelowItsHead` fail without the fix. `TestRecoveryKeepsALossThatABlockFollows` guards the exception.
`TestLossThatALaggingReplicaAcceptedStillLetsNodesObject` now copies its loss after the second recovery, which would otherwise remove it and leave nothing to test.

**Cost.** If replicas were recovered at different heights, and a further recovery or a reboot of all precedes the first block, the operator may have to accept the loss again.

**Other options.** A replica could refuse to copy a loss that its chain contradicts. But a leader that is two blocks ahead of the replica on which the operator accepted the loss needs that copy (LEDGER-65).

**Limits.** The record has no block hash, so it stays if another branch is recovered at exactly its height. It also returns if the operator departs from the runbook, and starts one of the outdated directories that has it.
