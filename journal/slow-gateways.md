# Slow gateways with thousands of streams

## Problem

On separate machines, 100,000 traders offered 12 gateways 75,000 calls a second. 12,500 a second completed, 80,000 cancels failed, and the gateways stayed slow for minutes afterwards.
The generators lacked processor time too: a call costs one 0.6 to 1 ms. Each cause below is a loop in which slowness adds work.

The runs use `streamload`, whose traders never leave their gateway, and `kaldera bench traders`. The machine's load average was 30 to 250, and each figure is one run, so only large differences count.

## The gateway

`streamload -rate 40000 -traders 15000`, with the gateway on one core, which is about four times its capacity:

| Change, in order | Calls a second | Order p50, s | Cancel p99, s |
|---|---|---|---|
| Before | 147 | 4.3 | 5.1 |
| Heartbeats and credit wake 32 sessions at a time, and a busy node announces longer heartbeats | 8,094 | 9.8 | 10.0 |
| The first order beyond a client's share revokes its credit | 6,227 | 4.4 | 2.4 |
| The estimate of the capacity survives a backlog, and the limit stays while a crowd waits | 2,653 | 1.3 | 2.0 |
| No heartbeat while a stream only waits for credit | 2,144, on half a core | 5.7 | 2.3 |

**The last two rows are a miss.** They end the oscillation, but the first orders of 15,000 clients leave debts that take seconds to repay, and the node idles meanwhile. Forgiving those debts is the next thing to try.

Go's scheduler has no priorities, so each step of an order waited behind every runnable session. Late outcomes made every session need heartbeats, which kept them late.
The hub already yielded after 256 sessions, but the scheduler resumes it after 61, so that bounded nothing. Each idle stream also held credit for 68 orders.

With 4,000 traders at three times the capacity, the limit oscillated. The verification's delay was the age of its oldest request, which keeps rising while a backlog drains, and the controller
took that for a loss of capacity. The delay is now a forecast, and clients with a cancel get half of each batch. Together they cut the cancels' p99 from 0.98 to 0.57 s, at an equal throughput.

## Makers

`streamload -rate 2400000 -traders 60 -quotes 100 -warm-up 0s -duration 10s`, where blocks hold 533,000 quotes a second:

| Change, in order | Quotes a second | Cancel p99, s |
|---|---|---|
| Before | 423,000 | 2.8 |
| A quote costs 20 bytes of credit instead of 3.4 | 458,000 | 1.8 |
| Windows stop doubling once a block is half full | 523,000 and 518,000 | 1.3 and 1.6 |

The node converts its credit by each connection's recent ratio, so clients still count bytes. That replaced the backpressure's own count of quotes.

On separate machines, 400,000 quotes a second then still waited up to 10 s for credit, although blocks were a quarter empty. The gateways applied a block 0.26 to 0.6 s after its timestamp.
Three rules took that lag for congestion:

| Rule | Change |
|---|---|
| A ladder counted as omitted one block after the mempool had it, by the gateway's own head. | Only in a full block; otherwise after a second. `TestMakerGetsItsRateThroughANodeThatIsBehindTheLeader` fails with the old rule. |
| A lag of one block slowed the busiest clients, although other gateways' clients filled the blocks. | The tolerance grows with the others' share of the block, up to a second. |
| A window grew by an eighth for each block, and needed 5 s for a large maker's rate. | It also takes a 32nd of the room that the block left. |

They have not run on separate machines, and the local runs decide nothing, because the gateways lacked processor time. With emulated regions and 300,000 quotes a second offered,
the makers got 269,000 before, and 261,000 and 300,000 after. Cancel p99 rose from 1.7 s to 3.7 and 1.9 s, which may be the price of the larger tolerance.

## The clients

| Loop | Change |
|---|---|
| A gateway that lagged by 750 ms was stale. Its traders moved, and read before every order. | A stream is stale from 3 s, and any live stream spares the read. |
| Traders moved after each 0.9 s of silence, also if their own timer was late. | Each of the first two moves doubles the margin for 30 s, and a late timer extends it. |
| A slow handshake meant 30 s of HTTP, at five times the cost. | Not if a stream has just worked. |
| Each new connection had credit for 100 orders. | It has 6 until the first update. |
| Abandoned streams took every descriptor, and new ones were refused. | The stream that is idle longest yields. |
| Repeated transactions waited for 16 concurrent status queries, and every block visited them. | They are dropped after 15 s. |

These were not timed apart. With three gateways on two cores, 6,000 traders and a step from 2,000 to 14,000 calls a second for 9 s, the first four changes left 100,899 of 144,089 calls failed, about 7,600 of them cancels.
With all six, 17,933 failed: every one an order, and all but one refused as overloaded. Cancel p99 was 6.5 s.

`Trader.Connect` takes the first read and the handshake out of a trader's first call. The benchmark now uses it, so it no longer shows 100,000 first calls within seconds. That case is not repaired.

## The cost of a call

At 15,000 calls a second, a profile of 87 µs has about these microseconds for a call:

| Signature | Read | Write | Session and admission | Forwarder and submission | Replay, outcomes and history | Scheduler and the rest |
|---|---|---|---|---|---|---|
| 22 | 10 | 12 | 11 | 12 | 6 | 14 |

The roofline is about 45: the signature, one read, one write and the replay. No other part is large, and none was redesigned. The cost is unchanged: 116 and 122 µs before, and 118 and 122 after, alternately on the busy machine.
While it was quieter, the earlier code took 87 µs, 188 at 2,500 a second and 2.7 for a quote, and two cores carried 25,000 calls a second. At 2,500 a second, smaller batches, cold caches and waking idle threads double the cost.
Two designs were rejected by reasoning. Trusting a connection's later signatures would save 22, but would let a forger spoil the ledger's batches. Polling the sockets once for each batch would save about 10,
and much more at a low load, but needs a second WebSocket implementation for one operating system.

## Independent test

Three gateways shared one core with two busy loops, and 3,000 traders used the real Go client:

`kaldera bench traders --profile fast --signers 3 --gateway-count 3 --traders 3000 --rate 800 --burst-rate 7500 --burst-at 3s --burst-duration 9s --duration 21s --timeout 20s`

The burst is two to three times their capacity. **The gateways collapsed without any fault, and had not recovered 45 s after the burst.** No run had a wrong answer.
`streamload` cannot show this, because its traders never move. Counting the client machine's outputs showed three loops:

| Loop | Change |
|---|---|
| A repeated transaction that the outcome index had dropped waited for one of 16 status queries. Its client moved again meanwhile. | The node's own history confirms it. |
| After each submission, clients expected an update within the greeting's heartbeat, whatever the node had announced. Soon every trader had a stream to every gateway. | The status carries a busy node's heartbeat, which replaces the longer announcements. |
| Repetitions left debts of minutes at the fair rate. The limit follows the admitted rate, so it stayed at its floor on idle gateways. | While no work waits and a crowd leaves the total unused, the buckets fill faster. |

The capacity varied by about half between runs with the machine's other load, and each row is one run unless it lists several.

| Build | Calls a second | Failed cancels | Cancel p99, s |
|---|---|---|---|
| Before | 620 | 1,770 | 17.5 |
| With the history | 1,858; 859 on a busier machine | 0; 2,093 | 13.3; 19.0 |
| With the history and the faster refill | 3,025 | 0 | 8.3 |
| With the history and the heartbeat, on a quieter machine | 3,705 | 0 | 2.1 |
| With all three | 3,185; 3,396 | 0; 0 | 3.1; 3.3 |
| Before, with forks in a tenth of the blocks and a killed leader, at a timeout of 40 s | 535 | 878 | 39.6 |
| With all three, and the same faults | 3,312 | 0 | 2.7 |
| Before, with a killed gateway, at a timeout of 40 s | 1,491 | 1,690 | 38.7 |
| With all three, and the same fault | 2,888 | 0 | 4.4 |
| With all three, and two replicas paused for 8 s | 2,485 | 0 | 5.6 |

With all three, only orders failed, each unsigned and as overloaded. The runs do not show what the refill adds to the heartbeat. In the model of `TestDebtsOfACrowdDoNotLeaveTheNodeIdle` it raises the used capacity from 72 to 100%.
Its first form multiplied the fair rate, which itself rises as clients leave the crowd, and queued 1.5 s. The price of the heartbeat is that a busy gateway which freezes is left after 3.7 s instead of 0.9.

We first blamed the limit on costly reads, which does not apply to these lookups. Following a transaction at both nodes during a move was not built, because the HTTP link depends on its release.

**First calls are not repaired.** Without `Trader.Connect`, 6,000 traders at 4,000 calls a second on one free core had one refusal and an order p99 of 1.5 s. With two busy loops on that core and 2,500 a second, 97% of the calls failed,
at 3.5 requests each. "Share one read and handshake among a trader's first orders" lowered that only to 93% and 2.6, and was reverted. The generator was a limit in both runs.
One suspect remains: a handshake that times out moves a new trader to HTTP for 30 s.

## Independent test of the history and the heartbeat

On devnets with forks, we repeated 60 old deposits, orders, cancels and wallet transfers, and sent 60 other transactions with the same sequence numbers. Every repetition that got a height got the ledger's, and every other transaction
was refused as final. That held on a signer, a restarted gateway, and a gateway that started from a snapshot. During its backfill, that gateway declined 15 repetitions with `ledger_unavailable`. A node with
`api.trading_history = false` declined all but the deposits. A pruned history and an EVM chain were not run.

`kaldera bench traders --profile fast --signers 3 --gateway-count 3 --traders 200 --rate 150 --fork-probability 0.1` had no violation and no failed call with `kill-gateway`, `pause-gateway` or `kill-leader`.
Neither had 600 traders with a gateway paused during a burst of 5,000 calls a second. The slowest cancel then took 5.1 s, with the generator as a limit, and p99 was back at 0.34 s within 6 s of the burst's end.

## Leaving a slow gateway early

On separate machines, one gateway at 40% of the others' speed decided its region's p99. Most of 100,000 traders call about once a minute, so a client's own calls cannot tell it in time. [The trader stream](../docs/trader-stream.md#slow-nodes) has the result.

| Option | Judgement |
|---|---|
| Call a stream stale sooner | That was the first loop above: every trader moves and repeats its transactions when all gateways are late. |
| Send a late call to a second node too | Not built. A cold connection takes longer than the target allows, and each fork would double the load. |
| Race the nodes for one block | Not built. It shows the median, about 20 ms here, and misses the stalls that decide a p99. |
| Every client of a slow node compares | Not built. At the peak every gateway is slow, which computes to 3,300 requests a second on each. |
| **The node asks a few clients, and more as those leave** | Chosen. Equal nodes cause 40 comparisons a second each. Only later calls move, so nothing is repeated. |

A node's claim of being slow can only send its own traders away. Another node's claim matters only to a client that has such a cause, and only signed headers show that a node lags.
A node that falsely claims to be current and punctual, and answers at once, keeps its traders until a transaction misses its blocks, as before. An EVM chain has no signed headers, so only delays and round trips count there.

The local runs use `kaldera bench traders --profile fast --gateway-count 4 --regions --signers 4 --idle-orders 100000 --withdrawal-rate 200 --fault slow-gateway --fault-at 0s` on 16 cores of a busy virtual machine.
Each region has one gateway, so every move costs at least 70 ms of round trip.

| Rule for another node | Load | Result, one run each |
|---|---|---|
| Its round trip, 1.5 times its delay and 30 ms are less | 12,000 traders, 25,000 operations a second | **A herd.** The host delayed every gateway by 0.4 to 1.4 s, in turn. Traders moved 13,700 times, and one gateway had 6,600. Withdrawal p99 was 2.7 s. |
| The same with twice its delay, which must be under an interval | The same, with `GOGC=100` | The slow gateway's delay was 108 ms, against 44. Nobody moved, rightly: withdrawal p99 was 0.69 s in its region. |
| | 8,000 traders, 59,000 operations a second | **Too late.** At 200 ms against 65, traders stayed until a stall had taken its region's p99 to 1.29 s. |
| **Its round trip, delay and 30 ms are less, and so is twice its delay, which must be under an interval** | The same | 89% of the slow gateway's traders left within 6 s of its delay's rise. The host stalled the others too, and 1,240 moves were between them or back. |

With the last rule and load, three alternating pairs had a withdrawal p99 in the slow gateway's region of 0.83, 0.80 and 0.74 s without moves, and **4.87**, 0.78 and 0.78 s with them.
The worst run stalled from its first 3 s on, for a cause that was not traced, and the p99 of all its calls was 0.6 s from the ninth second.
The host's stalls exceed the effect, so this machine shows that traders move, and no gain.

On separate machines, one run at the ordinary load with a slowed gateway in C had a withdrawal p99 of 0.80 s there. At the peak, one gateway in D applied blocks after 194 ms at the median and 424 ms at p99, against about 120 and 195 for its neighbours.
Its requests for the status show that most of its traders compared, and it served a quarter fewer receipts than the others. D's withdrawal p99 was still 1.37 s, against 1.0 to 1.1 elsewhere. Each other gateway answered about 400 such requests a second.

With a devnet, a TypeScript client left a node 3 s after that began to stop for a third of each second, and each of its 64 orders executed once.

The first stalls come before the move, because a delay must recur in three periods of six blocks. A gateway whose stalls are rarer than three in 18 s keeps its traders.
