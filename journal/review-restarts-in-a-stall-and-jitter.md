# An independent test of restarts in a stall, jitter and makers' streams

A model that had written none of them tested the fixes of TABLE-700, CORE-800, NODE-603, NODE-810 and LIMIT-14, with separate processes on one busy machine.
One caused a new bug, [NODE-820](bugs/NODE-820-restart-in-a-stall-blocks-cancels.md). The same model narrowed it, and [another tested that change](review-restored-nodes.md).

## Restarts in a stall

| Test | Result |
|---|---|
| All four nodes restarted while custody was held, with and without forks | They signed, and paid in the first block after the hold. No client could cancel meanwhile: NODE-820. |
| The same after its fix, also with a ledger of 0.5.0, and one node each behind a mirror and nginx | Live and `stalled` without another block |
| 240 random chains in one process, with deep forks, several batches, both profiles and `wait_for_finality` | No restored controller contradicted the continuous one. With the earlier headers, 1,207 of 33,987 states were unknown, with forks at up to 40% of the blocks. |
| The promise check in `standard`, with 64 restarts under load | Every check of answers passed, including `equal-responses`, `syncing` and `stall-reports`. G7 was late, as described below. |

## Pacing

In `fast`, one gateway got 2,000 calls a second, and a proxy passed 170 kB a second toward the ledger, which carries under half of them. Each row is one run unless it says otherwise.

| Further condition | Failed cancels | Their p99, s |
|---|---|---|
| 200 ms of jitter: bd14aac3; the new build | 0; 0 | 0.8; 1.3. The new one refused 31,177 orders instead of 42,047. |
| A false service time of 1 µs; of 4,000 s, with 100 ms of jitter | 0; 0 | 0.9; 1.0 |
| No valid service time, five runs | 3,288; 3,247; 0; 0; 0 | 1.2 to 12 |
| None, on crowded cores: bd14aac3, three runs | 2,536; 4,042; 5,258 | 9 to 14 |
| The same with the new build, two runs | 0; 0 | 1.9; 3.0 |
| The link also stops for 6 s | 137, and it did not recover | 11 |
| The same, but the proxy discards the queued bytes of a closed connection | 0 | 7.3 |

**[NODE-821](bugs/NODE-821-gateway-keeps-a-slow-link-full.md), open.** Once the proxy's queue exceeds the batches' timeout of 5 s, no answer arrives again: the gateway sends each batch to several replicas and repeats it, and the pacer only changes with an answer.
The failed runs without a trace look the same. That proxy has an unbounded queue that keeps abandoned requests, and the fault was not shown without one. A real shaped link was not available.

Without the slow link, 200 ms of jitter failed none of 31,821 calls, and forks none of 62,082. A mirror and nginx pass the service time on.

## LIMIT-14

[LIMIT-3](bugs/LIMIT-3-makers-topics-grow-the-heap.md)'s script ran with and without the fix at the same time, on seven cores each, which were swapped between pairs. The fix stays.

| Quotes a second | | Without | With |
|---|---|---|---|
| 150,000 | Another client's failed reads, of 60 | 12; 0; 0; 1; 0 | 10; 0; 0; 0; 0 |
| | Makers' connections that ended | 13; 4; 5; 8; 5 | 10; 0; 0; 9; 5 |
| 200,000 | Failed reads | 3; 7; 0 | 0; 0; 0 |
| | Ended connections | 13; 15; 12 | 5; 10; 2 |
| 400,000 | Failed reads | 12; 27 | 10; 18 |
| | Ended connections | 41; 42 | 38; 42 |

By reading, one client can now get over 1 Gbit/s of uncompressed text at 200,000 quotes a second. The effect on a link of that size was not tested.

## A late payout in the promise check

One run with `SEED=2865964233` at idle priority missed G7's deadline at block 58, and suspended a signer. The host is the likely cause. Three of ten signers got block 56 after 1.9 to 2.5 s, at an interval of 1 s,
although blocks 50 to 54 were as full, and the two signers whose logs were read got those within 0.7 s. One signer took 653 ms to apply block 57, and others under 60 ms. Payouts resumed in block 59.
With the same seed on four cores, 8 full blocks were late, and the recorder's own timer by up to 652 ms. On 14 cores, with 75 s of load, all 17 full blocks were punctual.

## Changed tests

| Test | Verdict |
|---|---|
| Three tests of `restored_stall_test.go`, replaced by one | It is stricter about wrong answers. But it accepted no answer where two of them required one, which hid NODE-820. A new test requires the answer in an established stall again. After a fork at the first missed block, that is an expected failure. |
| NODE-603's expected failure | The new test is stricter. |
| The forwarder's fixture, which now reports service times | As strict. Without the reports, only the test of jitter fails. |
| LIMIT-14's expected failure, and `TestStreamChargesItsClientForTheBytesOfLargeUpdates` | Stricter: they measure the real charge. |

## Not tried

Restarts in a stall with real processes in `fast` or on an EVM chain, the TypeScript client, starved replicas, jitter through a mirror or HTTP/2, and CORE-800's script.
