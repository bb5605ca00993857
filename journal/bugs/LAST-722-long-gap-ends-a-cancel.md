# LAST-722: a false sequence number ends a cancel as unconfirmed

**Found** by a model that reran KNOWN-9's reproduction, in which one of three nodes overstates the number by 5,000. It failed four of four runs, and passes with 699c950e and 5aca3725.

**Cause.** [WEB-35's fix](WEB-35-false-stream-height-hangs-reads.md#an-overstated-sequence-number-in-go) lets Go fill at most 4,096 numbers on a node's word, and ends the calls behind a longer gap.

**State.** Open. That fix stays, because the old bug was worse: an excess of 60,000 held every later cancel for over 320 blocks, and now a repeated cancel executes in the next one.
Raising the bound above 5,000 would only move the failure. A cancel that is safe to repeat could instead be signed again with the true number.

**Test.** `TestExpectedFailureCancelSurvivesALongFalseGap`.
