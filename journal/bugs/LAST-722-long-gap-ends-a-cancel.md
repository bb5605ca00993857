# LAST-722: a false sequence number ends a cancel as unconfirmed

**Found** by a model that reran KNOWN-9's reproduction, in which one of three nodes overstates the number by 5,000. It failed four of four runs, and passes with 699c950e and 5aca3725.

**Cause.** [WEB-35's fix](WEB-35-false-stream-height-hangs-reads.md#an-overstated-sequence-number-in-go) lets Go fill at most 4,096 numbers on a node's word, and ends the calls behind a longer gap.

TypeScript has always done that beyond 1,000.

**Fix.** Neither client signs behind such a gap on one node's word. If a reported number exceeds the last known one by more than it would fill, it first reads the ledger's number through up to four nodes.
Two that show such a gap replace the number, and two that do not confirm it.

**Rejected, unbuilt:**

- Signing the cancel again with the true number. The first one stays valid, so a cancel-all could execute a second time when the lane reaches its number.
- Filling longer gaps again. An excess of 60,000 held every later cancel for over 320 blocks, and the ledger accepts no gap beyond 65,535.
- Believing one lower answer. One node that the client does not even use could then make it sign every call with a consumed number, whereas a node that overstates is left after the first stall.

**Cost.** A process's first call with a key that has sent thousands of transactions makes up to four further reads, and waits for two of them, for at most a second. Later calls and new keys make none.

**What remains.** With one honest and one dishonest answer, the client cannot tell which is true, and keeps its selected node's. The open calls then end as unconfirmed, and a repeated cancel executes in the next block.
The same holds on an EVM chain, where no node is asked ([CALL-824](CALL-824-honest-nodes-lower-a-sequence-number.md)).

**Tests.** `TestCancelIsSignedWithTheNumberOfTwoNodesThatContradictALongGap`, `TestOneNodeCannotLowerAHighSequenceNumber` and `sequence-poll.test.ts`. `TestExpectedFailureCancelSurvivesALongFalseGapWithOneHonestNode` holds the remainder.

KNOWN-9's script passes again. Its program needed this release's name for `NewRelay`, in a mode that the script does not use.
