# Parallel jobs in CI, and tests without the race detector

## Problem

`make test` took 22 to 30 minutes on two cores, and `.ci/run` 24 to 26 minutes, because its 17 steps ran in sequence and most of them use few cores.

## Options

| Option | Result |
|---|---|
| Keep the race detector in `make test` | It multiplies the processor time of the slow packages by two to six: `core/exchange` took 181 s instead of 44 s, `core/payout` 55 s instead of 9 s, on a loaded machine. |
| Run the slow steps after a landing | Not built. A landing would then no longer pass every check. |
| `make test` without the detector, `make test-race` as its own job | Chosen. CI runs both, so it loses no check. |

Five jobs run on disjoint CPUs. Four of them also get their own network namespace and `/dev/shm`, because tests pick free ports and replicas keep watermarks there.
The test binaries are compiled first, on all CPUs. With fewer than 24 CPUs the jobs run in sequence.

## Wrong guesses

- The first shares gave the simulations 4 CPUs and the known-bug scripts 12. On a machine that was busy otherwise, they took 1,136 s and 353 s. The planted bugs alone took 662 s, because each compiles its own binary.
- A job stopped at its first failed step, so one lint finding hid five later checks. Steps now continue.
- Fixed shares took 13 minutes with a warm build cache, but 23 with a cold one. We infer that the cause was the four release builds and the linter, which shared two CPUs: they need about 2,200 s of processor time.
  Jobs that only compute now run under `chrt --idle` on all CPUs, and the installations run together.

## Flaky tests that the loaded runs found

All three were races in the product, and no test changed.

| Test | Rate | Cause |
|---|---|---|
| `TestOverstatedSequenceNumberCostsOnlyNoOps` | 5 of 600, then 0 of 900 | The read that fills a gap could start before the client had left the node that stalled, and then asked the liar again. |
| `TestCancelCarriesMorePredecessorsThanOneRequestHolds` | 7 of 900, then 0 of 900 | If a cancel's admission arrived after its predecessors' second decline, the cancel waited for another retry. Both machines now decide at whichever comes last. |
| `TestHealthyReplicasKeepTheirTermAndConnections` | About 1 in 16, then 0 of 112 | A JSON decoder can stop before a status's last newline, so the connection was not reused. Reading the rest of the body removed it; the dependence on the status's length is inferred. |

## Not done

The replica tests of `ledgersim/service` and the tests of `internal/node` still use the real clock and real sockets.
