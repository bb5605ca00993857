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
Each job compiles what only it needs. With fewer than 24 CPUs the jobs run in sequence.

## Removing repeated work

With a cold cache the run had grown to 17 to 19 minutes and about 21,000 s of processor time. Each figure below is one run on a shared 32-core machine
with a load average of 40 to 250, so a processor time is uncertain by about a third.

| Change | Before | After |
|---|---|---|
| Start the jobs once `kaldera` is built, instead of linking and discarding every test binary twice | 322 s until the first job | 93 s |
| Compile with `GOGC=400 GOMAXPROCS=1`; the release also without DWARF | Release check: 2,061 s of processor time | 929 s |
| No race detector for packages without goroutines, no second `vet`, and `GOGC=400` | 4,333 s | 2,160 s |
| Planted bugs: one binary for the old rules, and batches of seeds that grow by a third instead of threefold | 4,377 s | 2,083 s |
| Consensus simulation: one thread and rare collections in each process, eight processes, and its planted bugs as a separate job | 1,671 s | 606 s |
| Watermarks and the audit's ledger in memory | `ops/audit`: 64 s of wall time | 10 s |

The whole run then took 15 minutes 37 s and about 12,000 s of processor time under that load. After it, the release's platforms were built together and geth only once;
no whole run has measured those two changes. `make test` took 6 minutes 23 s and 632 s of processor time on two cores of the loaded machine, before its web tests ran beside the Go tests.
Linking the 106 test binaries is about a quarter of that.

| Rejected | Result |
|---|---|
| `-gcflags=all=-dwarf=false` for the whole run | It saves about 15% of a compilation, but `go tool` ignores it, so geth would compile 600 shared packages again. |
| Every temporary directory in memory | The system time of `ledgersim/service` rose from 33 s to 51 s, because tmpfs zeroes each log file that Pebble preallocates. |
| vitest without isolation | Tests failed. |
| Internal linking | It saves about a tenth of a link. |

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

At db017e3d, `make test` passed on two cores of a loaded machine in 7 min 36 s, with 890 s of processor time. **The target of 5 minutes is missed.**
