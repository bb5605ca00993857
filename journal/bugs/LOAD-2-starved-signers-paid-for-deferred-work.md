# LOAD-2: starved signers paid for their deferred work

**Found** by a model that ran the benchmark on separate machines. With 45% of the signers at half of their processor time, withdrawal p99 was 11.7 s although the gateways refused most orders.

**Cause.** A postponed snapshot copied every changed order, postponed blocks made the signer touch new memory, and a backfill began as soon as it had caught up. Then the limit on orders overshot the signers' capacity.

**Fix.** A starved signer abandons that snapshot and those blocks, and delays the backfill. The limit rises slowly near the rate that the signers have managed. [backpressure.md](../backpressure.md#deferred-work-and-the-second-lag) has the figures.

**Cost.** A starved signer's history has a gap sooner, and for up to 30 s longer. After a long lag, the limit on orders ends about 4 s later.

**Tests.** `TestStarvedNodeTracksACaptureOnlyThroughLittleWork`, `TestStarvedSignerKeepsFewBlocksInMemory`, `TestRecoveryLastsInProportionToTheStarvedBacklog` and `TestLaterLagsAreShortAlthoughTheLimitActsLate`.

**Wrong guess.** The garbage collector costs little.

**Still open.** The limit acts only after batches are late, and a deposit waits for its trader's credit. `TestExpectedFailureSignersAtHalfSpeedPayWithinTwoBlocks` and
`TestExpectedFailureDepositPassesOrdersThatWaitForCredit` show those causes. No test shows the cost of new memory.
