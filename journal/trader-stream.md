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
