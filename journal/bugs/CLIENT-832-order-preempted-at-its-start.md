# CLIENT-832: a Go cancel misses an order that is preempted at the start of its method (open)

**Found** by a model that repeated [CANCEL-700](CANCEL-700-cancel-overtakes-at-the-mutex.md)'s test with a throttled process: one order stayed open in 1 of 30 rounds. Another traced it with a build that reports each call's ordinal, and saw it in 1 of 120.
That order had begun 52 calls before the cancel, but had the next ordinal after the cancel's.

**Cause.** `registerCall` derives its context before it takes its position, and the test's driver counts a call as begun once its context is read. A pause of 0.2 ms there left orders open in 115 of 120 rounds.
In none of the 240 rounds did an order with a lower ordinal than the cancel stay open.

**State.** No fix was tried. Taking the position first would hide the gap from that driver, but a goroutine can be preempted before any first instruction.

**Test.** `TestExpectedFailureCancelCoversAnOrderThatIsPreemptedAtItsStart`.
