# Review: the repairs of the clients' polls

A model that wrote none of them tested the fixes of CALL-820, CALL-822, CALL-823 and CALL-824 on real processes, against the clients of bd14aac3.

Keys that had sent 4,250 transactions placed and cancelled orders through Go, TypeScript, the CLI and the connector. Each used 11 lists of one to three honest nodes, which were live, dead, paused or 1.2 s away.
That ran under rules version 6, and under version 5 with one node of 0.5.0. Go also ran with a timeout of 900 ms.

| Fix | Result |
|---|---|
| CALL-820 | Held, also across the activation of version 6 on both transports. The first poll can still fail calls: [CALL-831](bugs/CALL-831-poll-outlasts-a-call.md). |
| CALL-822 | Caused [CALL-830](bugs/CALL-830-every-call-repeats-the-poll.md), which is fixed. |
| CALL-823 | Held. With two nodes under version 6, no call waited for the second. |
| CALL-824 | Held on geth with TypeScript. [CALL-825](bugs/CALL-825-killed-process-outlives-a-cancel-all.md) is traced, and stays open after a failed attempt. |

Each CLI command is a new client. With silent nodes it so takes up to a second longer than with bd14aac3 for each poll, and an order under version 5 can need both.
One connector order with a paused second node took 3 s instead of 0.75 s. That did not repeat, and is not traced.

The changed `TestOneNodeCannotLowerAHighSequenceNumber` is as strict as before: it also requires that there is no error.

**Not tried:** the page in a browser (its client ran in Node.js), a Go successor on geth, forks during a poll, more than three listed nodes, and the standard profile. [Another model](review-last-client-fixes.md) has since tested these polls with short timeouts.
