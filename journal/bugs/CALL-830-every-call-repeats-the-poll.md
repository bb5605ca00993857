# CALL-830: calls with a short timeout repeated the sequence poll without end

**Found** by a model that tested CALL-822's fix, which caused it. A trade-only key had sent 4,250 transactions. Its Go client listed three honest nodes, of which one was paused and another dead or slow.
Every order and cancel-all with a timeout of 900 ms failed. The client of bd14aac3 completed each in 250 ms.

**Cause.** The poll waits a second for a second answer. It ended with its call and stored nothing, so the next call started it again.

**Fix.** An interrupted poll starts one read of the account that only `Close` ends. Its poll stores the checked number. [CALL-831](CALL-831-poll-outlasts-a-call.md) covers the calls before that.

**Test.** `TestCallsWithShortTimeoutsSucceedOnceAnInterruptedSequencePollHasEnded`.
