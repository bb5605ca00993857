# Review: faster forks and replay

A model that wrote none of them tested the changes of [fork-latency.md](fork-latency.md), [page-faults.md](page-faults.md), [ladder-batches.md](ladder-batches.md) and [trim-scan.md](trim-scan.md),
the deferred level changes, and [the paced batch with withdrawals](bugs/LOAD-1-paced-batch-without-withdrawals.md). The machine was busy, so no latency was judged.

## What broke

[The prefault doubled a devnet's memory](bugs/devnet-prefault-memory.md). That is fixed.

## What held

| Test | Extent | Result |
|---|---|---|
| One generator, compiled with release 0.5.0 and with the new core, under rules version 5 | 542 seeds of 60 or 120 blocks on 1 to 8 cores; 296 of them after the deferred level changes. Ladders, stops, swaps, trimming, displacement, evictions, moving prices, forks, snapshots across forks, and restores | Equal state hashes, order events, snapshots and feed prices |
| Replicas, signers and gateways of both releases on one chain, under `bench traders` | Five runs with 1.07 million calls, both profiles, all fork modes, blocks up to 1.6 MB, and leaders of either release. Processes were killed, paused or wiped within 80 ms of a fork's request. Three runs had a book at its bound. | Equal state hashes and history answers, also after every node's upgrade. The release's audit found no violation. |
| The race detector | Three networks with forks and faults, one of them with regions; three seeds of the generator | No report. One network was overloaded, and many of its calls timed out. |
| `promisecheck` in `fast`, with `CONDITIONS=true` and 15% forks | One run | Passed |
| The same without conditions, with 20% forks in all modes and a book of 400 orders | One run of the new code, one of both releases | See below. |
| Two evictions near P2's deadline, with withdrawals and deposits | 1,492 cases in the payouts' test harness | None took over 40 blocks, with or without the borrowed slots. |

## Reports that these changes did not explain

- **Each of the two runs with all modes had one block without its payouts.** Both came just as paused replicas resumed. In the one that we traced, the signers reconnected after the ledger had gone on.
- **The mixed run failed four checks of reads.** In the printed cases, the release's portfolios omit `self_trade` closures, and the explanation of `invalid_recipient` has new words. The new code alone passed those checks.
- **A split that a new leader abandons is not in `/v1/forks`**, as in the release. So `bench traders` once called an outcome from its losing branch a violation, and our own count of each height's blocks was too high in three runs.
  We inferred that from the leaders' logs.
- In one run a paused replica died of SIGHUP when the shell that had started the test ended.

## Changed tests

| Test | Verdict |
|---|---|
| Six expectations in `pacing_test.go` | Stricter for withdrawals, with the same end of the refunds. No test has the boundary of 150 spare slots. |
| `trim_selection_test.go` | As strict: it compares the slots with a full sort. |
| The stalled snapshot's bound | The same boundary, in bytes |

## Not tried

A cgroup's memory limit, five replicas, mirrors, an EVM reorganization, a full state, and P2 on real processes.
