# CALL-831: a poll of silent nodes fails a client's first calls (narrowed)

**Found** by a model that tested the fixes of LAST-711 and LAST-722, which caused it. Under rules version 5, with one of two honest nodes paused or slow, the first Go order with a timeout of 900 ms failed.
So did the first call of a much-used key if only one of three nodes answered. The client of bd14aac3 completed both.

**Cause.** Each poll waited a second, whatever the call's deadline.

**Fix.** A Go call waits for a poll for half of its remaining time, from 250 ms to a second. The answers so far then decide. With 900 ms, the first order took 470 to 750 ms.

**Cost.** Honest nodes that are slower than that wait do not overrule a false number, or a false rules version for that order.
The 250 ms keep [CALL-822](CALL-822-interrupted-poll-stores-a-false-number.md) fixed: with half of its 100 ms, the dishonest node's answer would be the only one.

**What remains,** only until a client's first poll has ended. Each such call fails before anything is sent.
- In both clients, a cancel fails the order that waits for the poll. bd14aac3 placed and then cancelled it.
- A Go call fails if the rest of its timeout is too short for it.
- The first order of a wallet's own key waits the whole second, because concurrent orders share its read, which has no deadline.

Before its timeout, a client cannot tell a silent node from an honest one that is about to contradict the first. So only removing the polls removes every such failure.

**Tests.** `TestSequencePollTakesHalfOfACallsTimeout`, `TestRulesPollTakesHalfOfACallsTimeout`, and `TestExpectedFailureFirstCallWithAShortTimeoutSucceedsDespiteASilentNode`.
