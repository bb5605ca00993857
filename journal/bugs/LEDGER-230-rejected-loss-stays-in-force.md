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

**Second fix.** Two cases remained, which a model found by reading. The loss stayed if another branch was recovered at exactly its height, and returned from an outdated directory that was started against the runbook.
The record now has the head's hash. A conditional loss ends the wait for signers only at that head, and an objection counts during the whole wait.
On real processes with two outdated directories, a final block was replaced before this fix. With it, a signer stopped all three replicas after 25 s (one run each).
`TestRecoveryRemovesALossOfAnotherBranchAtItsHeight` and `TestLossOfAnotherHeadDoesNotEndTheWaitForSigners` fail without it.

**Its cost.** If the leader's head is not one at which a conditional loss was accepted, the first block can wait 60 s instead of 10 s, and nodes can object for as long.

**Open.** An outdated directory still brings back a loss from `--abandon-lost-blocks`, which ignores every objection. `TestExpectedFailureAbandonmentFromAnOutdatedDirectoryLetsASignerObject` shows it.
LEDGER-65 needs such a copy to count at any head.
After the wait, a conditional loss that has returned also answers a late node with 409, where the ledger would exit. By reading, a record that an earlier release wrote or copied has no hash, and is compared by height alone.

**Failed attempt.** Each recovery without `--abandon-lost-blocks` added its head and time to `accepted-losses.json`, which replicas already copy. At that head, an earlier abandonment of another head counted as conditional.
On real processes, replicas 1 and 2 abandoned blocks from old backups, and replica 0 was then recovered from a newer one. A signer with later final blocks started 20 s after the election. Each case ran once.

| Start | Result |
|---|---|
| All three together, without the change | A final block was replaced. |
| All three together, with two outdated directories or one | The signer stopped all three. |
| The two outdated directories first | They elected a leader, replica 0 exited because the logs had diverged, and a final block was replaced. |

The expected failure's case passed once it merged the two files, as a copy does. The tester's scripts for a rejected loss and for recoveries at different heights passed.
But `TestRecoveryWithAClockAheadAcceptsNoLaterLoss` failed and ended the package's run: headers of blocks that had been abandoned for good stopped the ledger again.
The change was dropped. That regression may be repairable, but an outdated majority can decide before it has seen the record. The file also grew with every recovery.

**Since then,** [epochs](../ledger-epochs.md) have replaced this mechanism, and nothing of this bug is open.
