# CALL-824: on an EVM chain, honest nodes overruled a true sequence number

**Found** by a model that tested LAST-722's fix, which caused it. On geth, a process sent a burst to one gateway and was killed. That gateway's next number was over 1,000 above that of two others.
A new TypeScript client signed its cancel-all with the lower one. The call failed in both runs, and orders stayed open. The client from before that fix cancelled them.

**Cause.** The poll assumed that `fresh=true` shows every pending transaction. On an EVM chain each gateway asks its own deriver, whose mempool has only what that gateway has admitted.

**Fix.** Neither client polls on an EVM chain. Go's threshold of 4,096 was not reached in a run, but it made the same assumption.

**Cost.** [LAST-722](LAST-722-long-gap-ends-a-cancel.md) is open again on an EVM chain. Comparing only consumed numbers would not help, because a node could still overstate the pending one.

**Tests.** `TestOtherNodesCannotLowerASequenceNumberOnAnEVMChain` and `sequence-poll.test.ts`.
