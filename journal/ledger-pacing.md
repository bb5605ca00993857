# When the ledger is the bottleneck

## Problem

A gateway sent up to 2 MiB to the ledger at once, and reported a delay only once another 512 KiB waited. So the queue was at the ledger, where no cancel can pass it.
With half of the processor time that they needed, the replicas spent 55% of it on signatures, partly of repeated batches. Blocks came up to 7 s apart, and admission swung between 100% and 0%.

**The target** is a cancel p99 of 1.0 s, no failed cancel and 45% of the orders carried. **No cancel fails now. The p99 is missed, and the share was met in one of the last four runs.**

## Design

| Part | Rule |
|---|---|
| Signal | The median round trip of a gateway's batches in each interval, less the least of the last 5 to 10 s, less three times its own input delay. It works with the ledger of 699c950e. A newer one's reports also remove the [route's jitter](bugs/NODE-603-jitter-mistaken-for-a-queue.md). |
| Rate | `pacer` holds that delay at a quarter of an interval. Urgent lanes pass. Its steps shrink with the age of the congestion, so a limit that one pause has caused ends at once. |
| Credit | That rate, corrected by the gateway's queue, caps the orders directly. The controller of gateway-overload.md sees no delay meanwhile. |
| Batches | Every 80 ms instead of 10 while limited. |
| Replica | While its next block is an interval late, it verifies one batch at a time. |
| Hedging | A submission's second copy waits for twice the last round trip more. |
| Client | A cancel takes along its lane's orders from a node that has no credit, which would not know that they have become urgent. |

## Measurements

`kaldera bench traders --profile fast --regions --gateway-count 4 --signers 4 --traders 8000 --traders-per-connection 4 --rate 15000 --maker-rate 71000 --duration 33s --timeout 12s --fault starve-replicas --fault-at 5s`

It had 16 cores of a busy virtual machine, on which the first touch of memory stalls gateways for seconds. The quota starts at 10 s, and is half of what each replica used in the 5 s before: 0.25 to 0.32 cores for the leader.
**Carried** is the calls that completed from 12 to 33 s, as a part of those offered. Latencies cover the whole run, and omit failed calls. Each row is one run.

The options, in the order tried:

| Build | Carried | Failed cancels | Cancel p50, p99, s | Longest gap between blocks, s |
|---|---|---|---|---|
| Rate and credit, with a delay target of 100 ms | 24% | Over 2,389 | 2.4, 11.6 | 4.2 |
| The same with 160 ms | 48% | 0 | 0.82, 4.6 | 2.2 |
| Also the replica's rule, later hedging, a window on what is in flight and a quicker onset; 100 ms | 48% | 0 | 0.55, 3.0 | 0.63 |
| The same with 62 ms, which is in use | 51% | 0 | 0.46, 1.8 | 0.79 |

The four changes of the third row were not timed apart. After the fourth, the rule for a decrease changed, because the test's ledger fell to the floor while its backlog drained. Then old and new ran alternately:

| Build | Carried | Failed cancels | Cancel p50, p99, s | Cancels within 1 s | Longest gap, s |
|---|---|---|---|---|---|
| Before | 17% | 18,378 | 1.8, 11.9 | 19% | 4.2 |
| After, without the client's rule | 37% | 0 | 0.89, 5.0 | 56% | 0.88 |
| Before | 30% | 10,864 | 3.5, 11.7 | 20% | 4.0 |
| After | 39% | 0 | 0.60, 2.9 | 79% | 0.83 |
| Before | 17% | 17,219 | 2.3, 11.8 | 25% | 5.1 |
| After | 44% | 0 | 0.54, 2.6 | 80% | 0.68 |
| After, with the rule for the start of a load | 46% | 0 | 0.51, 3.0 | 84% | 0.57 |

We did not separate that change from the lower quota of these runs as the cause of their lower share. Nor do they show what the client's rule gains. LIMIT-5's script went from a median cancel of 3.4 to 4.0 s to 0.2 and 0.4 s.

Without starvation, at 3,000 calls a second, a killed leader gave the slowest region an order p99 of 1.87 s before and 1.82 s after. With region A cut off, the others had 2.6 and 2.2 s. Each is one run.

## The first two seconds

A build that reported cancels by second showed that the two seconds after the quota decide the p99. Later seconds have 0.7 to 1.1 s. A gateway sent about 600 kB before its limit started, in 32 small batches that filled its window.
So once an answer is half an interval overdue, orders now get the limit's window at the last answered rate, except during a catch-up, and batches are 80 ms apart.

The load is as above. Each figure is one run's cancel p99 in seconds, and old and new alternated except for the first two. A time limit cut off two more runs of the old build. In the runs with a star, some second before the fault already had over 1.3 s. No cancel failed in these.

| Build | 33 s | 15 s |
|---|---|---|
| Before | 3.4*, 1.76, 1.76*, 2.0* | 1.48, 1.32 |
| The window alone | 2.5*, 1.81 | |
| The window and the larger batches, which is in use | Not run | 1.69*, 3.8*, 1.02, 1.06 |

The gain rests on two quiet runs of each. In four more runs the machine was so overloaded that the generator fell behind: the first two builds both had 10 to 11 s, and 642 to 2,937 failed cancels.
Starting the limit after one period with a full window gained at most 0.14 s in the Go test, and was dropped.

## Wrong guesses

These had 3,000 to 10,000 calls a second.

- **The paced queue's age as the delay of the existing controller** oscillated, with a queue of up to 3.5 s. Clients that wait for credit hide their demand, and then return together.
- **An onset at the target delay** limited a healthy network after one stall of the host. It now needs twice that.
- **The start of a load** still limited the most distant gateway for a second or two, probably because its replica opened connections to the leader. Three periods after an idle one, or after a new leader, now start no limit.
- **Holding orders back for 2 s** gave cancels a p99 of 2.3 s in every region. A client without credit changes its node after 4 s, and its cancel then follows an order that waits elsewhere.
- **A rate without a window** collapsed at the peak, in the first row above. The orders that had waited too long went out at once.
- **Late blocks as the gateways' signal** were rejected by reasoning. A slow disk or a distant leader makes blocks late too, and fewer orders would not help.

## What stands in the way

- **The onset.** A gateway learns of the delay only half an interval after an answer was due, and the limit starts 0.7 to 1 s after the quota. The ledger needs about three times as long for what was sent until then.
- **Fixed costs.** At about a quarter of the load, the replicas still used their whole quota. Signatures were then 20% of their profile, the index 8%, the collector 8%, and the scheduler 14%, which includes the signals of the fault itself.
  On separate machines with 100 signers, a replica used 1.3 cores at a quarter of the peak and 1.6 at the peak. Half of the latter would not even carry the former.
- **Cancels are a third of the load,** and take their lanes' orders along. So for the first seconds, most of a busy trader's traffic passes the limit.
