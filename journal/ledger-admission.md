# Admission, production and distribution in the base ledger

**Problem.** The ledger must take 30,000 to 150,000 single-operation transactions in each 3-second block and send the block
to 100 subscribers, without delaying custody's batch. It is the only place where traders' signatures are verified.

**Method.** `BenchmarkBlock`, `BenchmarkCustodyBatch` and `BenchmarkRecovery` in `internal/ledgersim/service`, and
`BenchmarkVerifyCandidates` in `internal/ledgersim`: 1,000,000 accounts, Zipf senders, real HTTP and fsync. One client sends
its requests in sequence. It and the 100 subscribers run in the ledger's process and share its cores. Machine A is a 32-core
AMD EPYC with a load average of 30 to 140 from other work. Machine B is an 8-core virtual machine that ran nothing else, but its
speed also varied by 1.5x between runs. Treat differences under 10% as unproven.

## Roofline

| Stage | Floor | 150,000 transactions, 2 cores | Measured, machine A |
|---|---|---|---|
| Admission | 15 µs a signature, the library's best batch verification | 1.1 s | 2.4 to 2.6 s |
| Production | Estimated: about five cache misses, 0.5 µs, a transaction on one core | 0.08 s | 0.20 to 0.31 s |
| Distribution | 100 copies of a 7.6 MB block; 6 s on a 1 Gbit/s link | | 0.35 to 0.63 s on loopback |

Signatures set the limit on one machine, and the uplink sets it across machines, which is what mirrors are for.

The first profile (commit 6d4a71d) showed, for each transaction, 24.7 µs of verification and 6.5 µs of serial work: admission
under the lock 2.1, JSON results 1.9, decoding 1.05, screening 0.75 and the client's encoding 0.65.

## Structure

Admission has four stages: decode, screen, verify, admit. Signatures carry their keys, so verification needs no state and runs
on all cores outside the lock. Admission then goes in request order. Screening comes first so that a duplicate is never
verified: a second copy of a 500-transfer batch with 71 signatures takes 0.7 to 1.3 ms, client and HTTP included.

## Changes, one at a time

Verification in µs a signature, machine A, Zipf senders. Each figure is the best of 14 in one of three alternating runs. A first
attempt with means was useless, because runs of the same binary differed by up to 40%.

| Variant | Batches of 256 | Batches of 1,024 | Kept |
|---|---|---|---|
| Library default | 23.5, 19.3, 19.7 | 19.3, 16.9, 15.6 | |
| No key tables | 16.6, 17.1, 16.7 | 14.9, 15.1, 15.0 | yes |
| The same, and decompress a repeated key once (commit 096bb88) | 22.3, 27.4, 15.4 | 19.0, 24.5, 14.0 | no |

A signature alone takes about 50 µs. By default the library builds a table for each of the first 94 keys, which a larger batch
then ignores. Reusing hot keys gained 7% in its best run and nothing that repeated. Merging a hot key's terms in the batch
equation should gain more, but needs our own curve arithmetic; we did not build it.

Time in ms to admit custody's batch while a 30,000-transaction submission saturates 2 cores; machine A, means of 15:

| Variant | Three runs | Kept |
|---|---|---|
| Batches of 256; requests take turns for the cores | 15.1, 17.6, 27.9 | |
| The same; a priority account skips the queue (commit 096bb88) | 21.0, 19.5, 19.1 | no |
| Batches of 1,024 | 10.8, 11.4, 13.3 | yes |

Both results contradict our guesses: we expected the bypass to win and larger batches to hurt. So the wait is not in the
verifier's queue. Our untested explanation is that Go polls the network only every 10 ms while all cores are busy. The final code
divides a request by the core count, within 128 to 1,024, because four batches of 1,024 cannot occupy eight cores.

**Binary results** replaced JSON, which the profile charged 1.9 µs of the serial 6.5. We did not time this change alone.

**Forks.** Shuffling accounts with a stable sort by random rank did two map lookups in each comparison. Grouping by account
took a fork of two 150,000-transaction blocks from 3.05, 1.97, 2.37 s to 1.48, 1.37, 1.21 s on machine A.

## Together

Admission of 150,000 transactions in seconds, commit 6d4a71d against the tuned code, alternating:

| Machine | Before | After |
|---|---|---|
| A, 2 cores, old first | 3.08, 2.99, 2.98 | 2.59, 2.57, 2.50 |
| A, 2 cores, new first | 2.82, 2.81, 3.12 | 2.55, 2.51, 2.41 |
| B, 2 cores | 2.91, 2.89, 3.06 | 3.18, 3.25, 3.22 |
| B, 8 cores | 1.55, 1.62, 1.54 | 1.46, 1.20, 1.27 |

The third row goes the wrong way. In those runs the stages that had not changed were mostly slower too, and each came right
after an 8-core run, so we suspect the host. Reversing the order on machine A did not reproduce it. It remains unexplained.

With 30,000 transactions on 2 cores of machine B, admission takes 452 to 490 ms (475 to 570 ms with uniform senders), production
37 to 48 ms and distribution 48 to 81 ms.

## What is left

- 150,000 transactions a block fit on 8 cores (1.6 to 2.1 s for all three stages) but not on 2 (3.0 to 4.3 s).
- On 8 cores admission is 4 to 5 times its floor of 0.28 s. One client's requests cannot overlap, because their order is a
  promise, so the serial stages leave cores idle.
- Production and forks hold the lock, so submissions wait for them.
