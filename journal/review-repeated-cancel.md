# Review of the Go cancel behind a deposit

A model that had not written it tested the repetition of a cancel behind a deposit with an order in its memo, and fixed [CALL-50](bugs/CALL-50-repeated-cancel-undoes-later-calls.md). No other model has tested that fix.
Each run had 4 signers, 2 gateways and blocks of 2 s. Each trader started the deposit, a cancel and a third call 300 ms apart.

| Check | 699c950e | With the repetition | With the fix |
|---|---|---|---|
| Executions of a no-op beside an empty ladder | 1 | 2 | 1 |
| Later orders that were cancelled | 0 of 4 | 4 of 4 | 0 of 4 |
| The same with `ConfirmSubmitted` | 0 of 2 | 0 of 2 | 0 of 2 |
| Later switches that were removed | 0 of 2 | 2 of 2 | 0 of 2 |
| Memo orders left open if the deposit's request is delayed by 2.5 s | 6 of 6 | Not run | 0 of 6 |

Forks that reorder each block did not move a cancel ahead of its deposit, even with 699c950e, so they test nothing here.

The checker of streams ran twice with the fix, and all 6,832 and 6,876 calls with an outcome executed once. The second run passed.
The first used a checker that lacks the closure reason `self_trade`, and failed on that and on one of 718 order lookups. For a reused id, the gateway returned an order rejected with `switch_not_set`, and the checker expected one that the switch had cancelled.
That answer is right under [READ-8](bugs/READ-8-lookup-of-reused-id.md) if the rejection came second in one block, but no record was kept to confirm it.

By reading, the TypeScript client signs each call once and sends nothing behind a deposit. Its cancel can still miss the memo's order (CLIENT-401).
No existing test was changed. An EVM chain, a failure of the second transaction and the TypeScript client were not run.
