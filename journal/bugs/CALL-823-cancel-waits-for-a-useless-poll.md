# CALL-823: a first cancel waited for a poll that could change nothing

**Found** by a model that tested LAST-722's fix, which caused it. A key had sent 4,400 transactions, and one of two listed nodes was paused. A new client's cancel-all took 1.2 s instead of 0.2 s, in Go and TypeScript.

**Cause.** The clients polled with two nodes, although only two others can overrule one.

**Fix.** They poll only with three or more nodes.

**What remains.** With three or more, of which only one answers and another is silent, the first call of such a key still waits for a second.

**Tests.** `TestHighSequenceNumberWaitsForNoSecondNodeWithoutAThird` and `sequence-poll.test.ts`.
