# An independent test of the later fixes to cancels and deadlines

A model that wrote none of them read the fixes of CHECK-700 to 702, CALL-702, CALL-703 and CALL-710, and tested them on separate processes: four nodes with the simulated ledger or with geth.
The machine was shared and heavily loaded, so the durations are no benchmarks.

## What broke

| Id | Caused by | State |
|---|---|---|
| [CANCEL-700](bugs/CANCEL-700-cancel-overtakes-at-the-mutex.md): orders rested after a later Go cancel-all | Older | Fixed |
| [CANCEL-701](bugs/CANCEL-701-unpaid-orders-block-the-event-loop.md): unpaid orders blocked a TypeScript program | Older | Fixed |
| [CANCEL-702](bugs/CANCEL-702-node-lengthens-a-deadline.md): a node could lengthen a placement deadline | In Go, the fix of CALL-710 | Fixed |

The same model wrote those fixes and that of [CHECK-703](bugs/CHECK-703-cancel-behind-an-exhausted-allowance.md), and no other has tested them.

## What held

| Fix | Test | Result |
|---|---|---|
| CHECK-700 | A TypeScript cancel-all while 1,000 orders and their no-ops were in flight | It was signed, and left no order open. |
| CHECK-701, CHECK-702 | Their first scripts again | Both passed. |
| CALL-702 | A Go cancel-all with a token transfer, 30 ms after an order that read over a link with a round trip of 400 ms | No order rested in 12 rounds, on the stream and over HTTP. |
| CALL-703 | A switch of 25 s from a TypeScript client that had been idle for 20 s, with a clock that was 50 s behind | The orders were cancelled after 25.3 and 25.4 s. |

The one changed test, that of CALL-703, keeps its first assertion and adds a second.

## Not tried

- CALL-710 on a devnet, beyond the table of client cases that it came with.
- A wallet's calls beside a lane that lacks funds, a drained shared reserve of no-ops, and gateways of 0.5.0.
