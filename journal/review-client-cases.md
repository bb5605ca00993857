# An independent test of the table of client cases and the wider promise check

A model that had written none of it examined a failed promise check, the fix of CALL-711, the checks that the lifecycle workload changed, and whether `make test-client-cases` is flaky.

## Finds

| Find | Caused by | State |
|---|---|---|
| [TABLE-700](bugs/TABLE-700-restored-node-hides-a-stall.md) | Older: 699c950e showed it in 4 of 5 runs | Partly fixed. No other model has tested the fix. |
| The rest of [CALL-711](bugs/CALL-711-phrase-of-a-replaced-key.md) | Older | A known issue. The changelog had called it fixed. |

For TABLE-700, a devnet's ledger held custody's transactions, and one node was killed and continued from its resume point. After 10 missed blocks, it said `paying` for two blocks before the fix, and in none of 5 runs after it. After 3 missed blocks it still does.

On a devnet, `key phrase` refused both replaced files of two rotations, and a link to one. It accepted a copy and a pipe. `key recover` accepted the old words, and a cancel and a deposit with that key both failed with the right reason.

## Flakiness

All 64 runs of the table on the simulated ledger passed, each on two CPUs. They shared those with up to 32 busy loops or with a second run, and some used the race detector. The slowest took about two minutes.
The panic of an early run did not recur, and its cause is unknown. By reading, a failed `Step` in a subtest ends the parent test, which Go reports as a panic, so it may only have followed another failure.
Orders have their real deadline of 10 s, so a machine that stops for that long still fails a case.

## Changed checks

These verdicts come from reading. The corrupted records of `go test ./tools/promisecheck` still fail their checks.

| Change | Verdict |
|---|---|
| An unconfirmed no-op may have a nonce, and a TypeScript request may end with one | As strict: no workload requests a no-op, and every other operation is still compared. |
| A seat is found by any key that its owner has named | As strict in workloads that name no key. In the lifecycle it also accepts a rejected or an earlier key; `substitutes` checks only that each substitute gets its seat. |
| Totals and the queue's length stop at a closing | As strict without a closing. During one, neither is checked, and an underpaid operator would pass. |
| Forks before a restore are inferred | As strict: other workloads use the ledger's list. |
| `finish_run`, the moved `TestWallet` and the interval of `startNetwork` | No check has changed. |

## Not tried

The table on geth, the browser tests, TABLE-700 on geth or in `fast`, and another run of the promise check.
