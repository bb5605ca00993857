# The checks of the finished 0.6.0

Every check ran on the product source of 570cac29. The only later change to it is the fix of [NODE-840](bugs/NODE-840-successor-loses-a-check.md), which CI found afterwards. Each ran once unless it says otherwise. All testers were models.

## Recorded requests under faults

| Recorder | Workload | Seed | Confirmed calls | Result |
|---|---|---|---|---|
| `tools/promisecheck` | `standard` | 2865964233, which showed [TABLE-700](bugs/TABLE-700-restored-node-hides-a-stall.md) | 11,513 | No violation |
| | `fast` | 31262261 | 33,833 | No violation |
| | geth | 2147573530 | 6,891 | No violation |
| | `lifecycle` | 43704866 | 2,379 | No violation |
| The same with cut links, and a second checker | `standard`, with 3 s blocks | 685849736 | 2,783 | No violation |
| | `fast` | 2079552937 | 24,499 | No violation |

A tester that wrote none of the product added the cut links and the second checker, and showed that it fails on 11 corrupted records. On four saturated cores, earlier runs with 1 s blocks missed G7's deadline, so that tester's `standard` uses 3 s.
Each workload leaves some checks `untested`. On geth those are the other clients, the connector, listings and the closing. [The manual](../docs/promise-check.md) lists what no check covers.

After NODE-840's fix, `tools/promisecheck` ran once more in each setting. `fast` (seed 433723866) and geth (1943616513) passed. **`standard` (3088117069) [failed](bugs/FINAL-800-two-violations-in-one-recorded-run.md)** the checks `restart` and `G7-full-blocks`, and was not repeated.

## Simulation

Seeds 1,000,000 to 1,009,999 of `kaldera simulate` ran twice, in `standard`. At 4c43b90b, one failed and showed [SEED-800](bugs/SEED-800-shards-of-lost-keys-are-awaited.md). After its fix, all 10,000 passed. `fast` had no such sweep.

## The scripts that first showed the bugs of 699c950e

290 of the 291 cases pass. [LIMIT-3](../docs/known-issues.md#missed-deadlines-and-other-promises) fails: 10 of 60 history reads failed, and an update was 7.9 s late.
The connector's 23 cases first stopped in their set-up, because the checkout lacked the `ccxt` package, and passed once it had it.

These scripts fail unchanged, because they use something that this release [breaks](../CHANGELOG.md#breaks). They ran as copies with the upgrade step, and the same verdicts.

| Scripts | The step |
|---|---|
| CHAIN-1, 8, 11 and 16 | A payment names its recipient as a wallet. All scripts of the EVM chain share the changed encoder. |
| REPLICA-13 | `ledger recover --without-nodes` before the launch |
| CLIENT-10 and 11, KNOWN-9 | `RequireReceipts` and `NewLedgerProxy` |
| OPS-5 and 9 | `--witness` before the export after a theft |

## Tests

`make test-go` passed five times in a row without cached results, on eight cores, at load averages of 41 to 63. `make test` passed on two cores in 505 s beside them.
On a fresh clone, `make devnet` and the README's six commands worked. `scenario verify` was not run to its end.

## Against 699c950e on one machine

The two commits ran alternately on a separate machine with 32 cores. The peak and the forks have 12 signers in emulated regions, 8,000 traders, 300,000 idle orders and `--rate 15000 --maker-rate 71000`; 5% of the blocks fork in the second.
The quotes are the command of [Performance](../docs/performance.md#quotes). The host withheld 145, 28 and 4 processor seconds from the old rounds, and 3, 12 and 3 from the new ones, so the first old round is not comparable.

| Three runs each | 699c950e | 570cac29 |
|---|---|---|
| Peak: withdrawal p99, s | 0.99, 0.76, 0.81 | 0.72, 0.75, 0.79 |
| Its order p99, s | 0.63, 0.52, 0.56 | 0.48, 0.50, 0.57 |
| Forks: withdrawal p99, s | 1.17, 1.17, 1.18 | 1.08, 1.07, 0.85 |
| Their order p99, s | 0.65, 0.63, 0.66 | 0.50, 0.52, 0.50 |
| 400,000 quotes: payouts in 1 block | 73%, 93%, 98% | 100%, 99%, 100% |
| Their withdrawal p99, s | 3.60, 1.16, 0.85 | 0.68, 1.40, 0.68 |
| Their failed calls | 6,206, 0, 0 | 0 each |
| Processor seconds for a round | 1,358, 1,190, 1,321 | 1,065, 1,146, 1,082 |

The peak's ranges overlap, so it shows no gain. [The seventh table](time-breakdown.md#seventh-table) has the runs on separate machines, which preceded the last fixes.
