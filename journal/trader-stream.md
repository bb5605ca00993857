# The trader stream, credit and the chain feed

## Problem

At 5461ec3 a call cost a gateway a request, two or three JSON lines and a goroutine with its own timers: about 300 µs, of which the signature
is 20. A maker's outcome took 0.9 to 1.6 kB. Overload was handled by refusing, which costs nearly as much as serving, through 13 rate limiters
and a rotation of the clients. Outcomes waited in the history's queue, behind the indexing of earlier blocks.

## Design

**The stream** ([protocol](../docs/trader-stream.md)). A session's writer compares what the client knows with one immutable view of the node, and
sends the difference. A fork therefore needs no code of its own, and finality is one number in each update. Only orders, cancels and ladders in a
recent block are binary. Everything else starts the HTTP route's waiter and forwards its lines, so payments, refusals and old blocks have one implementation.
`TestCompactOutcomesEqualThoseOfHTTP` compares the two forms. It found that an order closed by another transaction of its block named the wrong one.

**Credit counts bytes**, and the last transaction may overshoot. A client then needs no cost function, and can ask before it signs, so a waiting order
never holds a sequence number in front of a cancel. Bytes are a rough price: an order costs about 0.6 µs a byte, and a quote about 1.

**One admission policy.** Each class of work has one token bucket for each client, and all fill at one rate: the max-min fair level of the measured
capacity. Five classes of that mechanism replace nine limiters, the rotation and the forwarder's fair-share rule. Four fixed limiters remain: an address's
requests, its topics' reads and its JSON outcomes, and a starved signer's total. A window for each stream, like TCP's, handles full blocks, because
a filler must not lower everybody's rate.

**The chain feed** gives each consumer a bounded queue and tells it of forks, gaps and finality. The history follows the gateway's subscription, so it can neither delay nor overtake outcomes.
The account table, the receipts' recent blocks and the history still keep their own lists, which they need for undoing.

An order crosses three queues in a gateway: the intake, the forwarder's lanes and the feed. It crossed four. With the client's, the delivery store and the ledger's eight, that is 13 instead of 14.

## The controller

`admission`'s tests model a queue at three times its capacity, with credit that takes 10 or 150 ms to return.

| Version | Used capacity, worst case | p99 delay, worst case |
|---|---|---|
| Proportional-integral control of the total; demands from the last 100 ms | 70% | 3.2 s |
| The total from the measured service rate | 60% | 8.1 s |
| Also smoothed demands, a client that drains its bucket counts as unbounded, and jitter on each charge | 100% | 0.33 s |
| Also 700 ms, not 500, to drain the queue | 100% | 0.17 s |

I blamed the gains first. The real faults were that a maker whose credit was in transit looked satisfied, and that thousands of traders who ran out together got credit back together.
A step from idle to three times the capacity still queues 0.5 to 1.1 s once, because the capacity is unknown until work waits.

Real processes showed three faults that the model lacked:

- Waking the sessions from the feed's goroutine delayed the next block's outcomes by 300 to 450 ms, which no measured delay contained. It now has its own goroutine, and counts as delay.
  Cancel p99 at three times the capacity fell from about 1.0 s to 0.72 s.
- One slow garbage collection limited everybody, and the lower rate was then measured as the capacity. The estimate now falls only while work waits.
- Heartbeats every 400 ms to each client without credit would take most of a core for 20,000 clients (computed). They get one in 1.6 s, and finality rides on their next credit.

## Measurements

`go run ./internal/dev/bench/streamload`: 4,000 traders by Zipf's law, or 60 makers with ladders of 100 new quotes, at 250 ms, with one gateway on two cores.
The time is the whole gateway process, replay and history included. **The machine was busy**: a signature in a batch took 32 to 45 µs instead of 17 to 20, and a write to a socket about 15.
These are single runs unless a cell lists several.

| Load | Result | Target |
|---|---|---|
| HTTP at 2,500 calls a second, before (at "Add the standard and fast profiles") | 419, 441 and 426 µs a call | |
| HTTP at 2,500, after; alternating with the row above | 414, 445 and 448 µs | No slower |
| Stream at 2,500 | 221, 183 and 216 µs | 110 |
| Stream at 15,000 | 98 µs; cancel p99 0.61 s | 65 |
| Stream, 20,000 offered | 16,800 a second; cancel p99 0.78 s | 25,000 |
| Stream, 55,000 offered | 12,700 a second, which is 75%; cancel p99 0.90 s | 95% |
| Ladders, 400,000 quotes offered | All carried; 3.5 µs a quote, of which replay is about 1.4; cancel p99 0.82 s | 2 µs |
| Ladders, 1,500,000 offered | 433,000 a second; cancel p99 1.8 s | 95%, 1.0 s |

Every target for processor time is missed on this machine, and none was repeated on a quiet one. The stream halves the cost at 2,500 a second.
Its roofline here is about 75 µs for a lone call: 30 for the signature, and 45 for a read and two writes. With that, two cores carry 27,000.

The overload misses its target too, unlike the model. Equal shares spread the credit over all 4,000 traders, so fewer calls share a write, and each needs a
write for its credit: a call then costs 139 µs instead of 108. Granting credit in larger, rarer parts should repair that. For makers I did not find why cancels take 1.8 s. One suspect is that the
gateway's own lag in replaying blocks is not among the measured delays.

With forks in a tenth of the blocks and one of two gateways killed, `kaldera bench traders` had no failed call and no wrong outcome in 4,575 calls, and an order's maximum was 420 ms.

At 15,000 calls a second, a third of the time is system calls (one read and up to two writes a call) and a quarter is signatures.

| Change | Gain by itself |
|---|---|
| Keep decompressed keys (1.5 kB each) | 34 to 25 µs a signature in batches of 150; a miss costs about 8 more |
| Search only the head for a pending transaction, and only blocks that are not final for a new one | The search was 6.6% of the profile |
| The outcome index keeps only the orders that operations name | Indexing every order was 6% of a ladder load |
| A lane's orders do not wait for the answer to their predecessors | Up to one round trip to the leader; not measured in regions |

Not done: the finality update is a second write for each lone call, and could wait for the next one if the caller does not need it. `pool.handleBlock` visits every held transaction under
the forwarder's lock, 30 to 45 ms at 17,000 calls a second. The forwarder encodes and hashes each transaction again for the ledger, 5% at 2,500 a second.

## Costs

Verification and forwarding add up to 10 ms in `fast` and 20 in `standard`, as one phase-locked step instead of two. An address can now make a node verify 25,000 signatures a second instead of 200,
until the node is busy and shares fall. Decompressed keys take up to 48 MB. The change adds about 3,000 lines besides tests, and deletes 600.

## Independent test

Real processes on a busy machine, with 30 Go traders that send ladders, orders, cancels and withdrawals. Each call was compared with the final chain by its
executions and, if it waited for finality, its height. The figures are single runs unless several are listed.

**What held.** No call executed twice, failed and then executed, or reported a replaced block as final, in over 150,000 calls. The runs combined forks in
5 to 30% of the blocks with gateways that were killed, paused, restarted and wiped, a lost leader, and a paused and a killed ledger, in both profiles.
In `fast` they also covered a failover of 60,000 quotes a second to a restarted gateway, blocks of 48,000 operations, a proxy without WebSockets,
a reader that never reads, and floods on a signer. The CLI failed over in both directions between a gateway of 5461ec3 and a new one.

| What broke | Cause | Change | After |
|---|---|---|---|
| One address sent 20,000 cancels a second. Everybody's cancels took up to 10.7 s if they were forged, 4.5 s from an unknown account, and 3.8 s if valid. | The intake was one queue, and urgent work was slowed only at 0.6 s, long after all orders. | A client has one batch in the intake. Its cancels beyond 200 a second count as orders. | 0.36, 0.33 and 0.63 s |
| A forger still took 1.3 cores, and failed every other client's batch. | A forgery cost only its bytes. | 200 invalid signatures a second, in a batch of their own. | 98% are declined unverified |
| Calls hung for 90 s after an overload over HTTP. | A rate limit on one old outcome failed its whole request, at each attempt. | The outcome is postponed. | No call hung |
| Makers at 1,500,000 quotes a second kept the gateway 6 to 18 blocks behind. | Admission did not see the replay's lag. | The lag is a delay of orders, and windows grow slowly for 10 s after it. | Cancel p50 from 1.45 to 0.52 s; from 245,000 to 327,000 quotes a second |
| A cancel overtook the waiting ladder with its quote, a revocation its grant, and a dead-man switch an earlier one. | Both clients compared only single orders. | The waiting call fails unsigned. | |
| The Go client could not cancel if every node refused its stream for overload. | A handshake cannot be urgent. | It uses HTTP. | |
| Repetitions of a held transaction had no memory bound. | Only the forwarder's copy was counted. | Sessions count their transactions, within 512 MiB. | |
| The price guard could decline an old, executed order at each attempt. | It knew only recent blocks. | It passes a consumed sequence number. | |

The last four came from reading, and were reproduced only in tests. The lag as a delay did not suffice alone: the limit ended while the gateway caught up, and doubling windows overshot again.
Counting the replay's busy time would react sooner, but would let a filler throttle every gateway. The first step into such an overload still delays outcomes by 5 s,
because 60 initial windows hold a million quotes.

**Larger credit.** With 4,000 traders and 45,000 calls a second offered, alternately:

| Least credit | Calls a second | Time for a call | Cancel p99 |
|---|---|---|---|
| One order | 12,600, 13,100, 20,300, 19,200 and 18,500 | 147, 152, 98, 105 and 109 µs | 1.25, 0.88, 0.58, 0.78 and 0.73 s |
| Three orders (chosen) | 16,700, 12,600, 26,700, 25,800 and 23,000 | 107, 116, 74, 75 and 85 µs | 0.82, 1.40, 0.76, 0.80 and 0.69 s |

Eight orders raised the cancels' p99 to 3.0 and 3.3 s at 60,000 offered. The capacity was not measured beside these runs, so the target of 95% is not confirmed.
