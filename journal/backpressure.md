# Backpressure

## Problem

With over 36% of the weight slow, suspensions cannot restore a threshold, and payouts fell behind without bound while trading went on at full rate.
A signer must replay every operation before it can sign, so only smaller blocks help it.

## Options

| Option | Judgement |
|---|---|
| Reject orders in the state machine | Not built. Signers would still receive, decode and hash them. |
| Let the ledger select fewer orders | Designed, not built. A held order blocks the cancel behind it in its lane, so a cancel must pull its predecessors in. Most orders are cancelled, so that undoes the limit. The ledger also cannot see a batch until it is signed. |
| Lower the gateways' credit | Chosen. A refused order is never signed, so nothing waits behind it. Every node reads the lag from its own state, so none needs to talk to another. |

The cost is that transactions sent straight to the ledger escape the limit. It was never a defence: cancels are unlimited anyway.

The lag counts only blocks that had room for the oldest batch, so a backlog of refunds sets no limit. The rate falls only while the lag grows, because the signers
are still working through the large blocks when the small ones arrive. A cut in every late block would take the rate to its floor each time.

## Results

`kaldera bench traders --profile fast --traders 2000 --traders-per-connection 10 --rate 1500 --maker-rate 50000 --signers 9 --gateway-count 2 --duration 30s --fault starve-signers --fault-at 2s --timeout 15s`,
on 11 cores of a busy machine. From the seventh second, four of the nine signers are stopped whenever they exceed half of the processor time that they had needed. One commit ran twice without the limit and three times with it, alternately:

| | Without | With |
|---|---|---|
| Withdrawal p99, s | 9.6 and 10.7, growing with the run | 2.5, 2.9 and 2.3 |
| Cancel p99, s | 0.36 and 0.58 | 0.50, 0.43 and 0.36 |
| Quotes a second | 50,300 | 36,200 to 37,600 |
| Orders refused as overloaded | None | 7,363 to 8,248, about a quarter |
| Deposits that the client refused because payouts stalled | 193 and 294 | None |

An order without credit waits up to 10 s in the client before it fails. Deposits share the orders' credit, so their p99 was 10 s too, and one timed out.

That is half of the profile's peak. At 100,000 operations a second, the two gateways and the generator were overloaded on those cores even without the fault, so those runs show nothing about the signers.

In the model of `TestBackpressureBoundsTheLagOfSlowSignersAndThenEnds`, signers at half speed make a batch wait at most 11 blocks, and 36% of the orders are admitted, where 44% would fit.
At a quarter of the speed, the wait reaches 26 blocks, which misses 5 s. I had guessed 18. The limit added about 150 lines and deleted none.

## Independent test

The floor counted bytes, and a quote has 3.4. So it admitted 19,000 quotes a second on each node, and with five gateways the limit could not have lowered the peak at all. The 36,200 to 37,600 above
are about the floor of two gateways. The floor now falls with the share of quotes among the admitted bytes, to 3,200 a second, as many as replacements (`TestFloorAdmitsAsManyQuotesAsReplacements`). The benchmark was not repeated.

Charging each quote to the client's credit would also make the clients' shares fair by work. It was not built, because both clients count their credit in bytes.

## On separate machines

With 100 signers and 100,000 traders, two faults showed that the model and the small runs had hidden. [time-breakdown.md](time-breakdown.md) has the runs.

| Fault | Cause | Change |
|---|---|---|
| The limit ended while the signers were still starved, and the next blocks were full. | Each of 8,000 clients on a gateway had a debt. The rising limit repaid debts and admitted nothing, so it looked unused. The orders of ten seconds were waiting. | While clients wait for credit, the limit stays, and rises by at most 7.5% in a block of `fast`. |
| A healthy crash had an order p99 of 3 to 4 s after each fork of two blocks. | A batch of the first replacement "missed" the second and the new head, which were produced with it. With two blocks for signing, that made it late. | The blocks of a fork do not count. |

The second change removed the crash's tail of 4 s. The first removed the full blocks, but **the next run with starved signers was worse: withdrawal p99 11.7 s.** It lasted 50 s instead of 36, and its signers had 0.13 cores each.
Their lag fell from 3.4 to 1.1 s, and then rose to 11 s although the blocks kept shrinking. Some had just caught up, and began a deferred snapshot or a backfill of the history. Others had not, and a garbage collection of their
1.5 GB heap is the suspect. Under such a quota, one second of any other work costs 8 s, which no smaller block can win back. A signer that stays starved for a while after it has caught up is the next thing to try.

I had blamed the crash's tail on the links and on slow machines. The sizes of the blocks showed the cause: they shrank by a quarter after each fork, and then grew beyond the load.

## Deferred work, and the second lag

The local runs use `kaldera bench traders --profile fast --gateway-count 4 --regions --signers 7 --traders 6000 --traders-per-connection 4 --rate 10000 --maker-rate 50000 --idle-orders 300000 --duration 35s --fault starve-signers --fault-at 2s`
on 16 cores of a busy virtual machine. The first had a withdrawal p99 of 11.1 s, as on separate machines. Profiles and block logs of a starved signer showed that **work which waits at the gate is not free**:

| Cause | Evidence | Change | Withdrawal p99, one run each |
|---|---|---|---|
| A snapshot whose encoding waits copies all that later blocks overwrite. A block counts as small by its operations, of which a ladder is one, and the backpressure makes every block small. | 22% of one profile; up to 1.5 s between two blocks | A starved node abandons a capture after about one block of the peak. | |
| The blocks for the API waited in the gateway's queue, which holds 8 times the history's, although no client used the gateway. | The live heap grew from 115 to 237 MB. | An inactive gateway passes them on. | |
| The history's backfill loads a second state, which cannot pause, as soon as the node has caught up. | The fifth table of time-breakdown.md | It waits 2 s for each block of the starved backlog, up to 30 s. | 5.7 s with these three |
| Waiting blocks make each further one take new memory. | The kernel's zeroing of new huge pages was 43% of the profile, and 12% afterwards. | A starved signer that is behind keeps an eighth of the history's queue. | 6.8 s, with the generator as a limit |

I had suspected the collector. A collection of a 450 MB heap takes about 10 ms of processor time. With a million accounts, 900,000 orders and 4 signers, the p99 was 2.6 s.
One further run had `GOGC=100` and 9.7 s: its heap grew by half after a collection, and blocks then took up to 1.9 s. So a starved signer still suffers whenever it must touch new memory on such a machine.
Collecting early instead was not built, because a large heap that has just started would collect all the time.

**On a quiet 32-core machine those changes made it worse.** That machine keeps its memory, and the old code met the target there. With 12 signers, `--traders 8000 --rate 15000 --maker-rate 71000`, alternately:

| | Withdrawal p99, s | Payouts in 1 block |
|---|---|---|
| Before | 2.81, 2.43, 2.63 | 38%, 26%, 36% |
| Without the costs above | 3.34, 3.33, 3.94 | 49%, 46%, 44% |

A local log showed a second lag. The signers caught up, the limit rose by 7.5% a block, and the waiting orders used all of it. It had passed the original load by the time four blocks were missed.
While signers catch up, they replay exactly what was admitted, so the mean rate of the late blocks estimates their capacity. The limit now rises a third as fast from there to 1.75 times it.
In the model of `TestLaterLagsAreShortAlthoughTheLimitActsLate`, later lags fell from 19 to 21 blocks to 10, and a fifth more orders were admitted.
One local run with that change had 4.6 s. It has not run on the quiet machine, so the second lag is only the likely cause of the loss there.

On separate machines, one run before that last change had a withdrawal p99 of 3.7 to 4.98 s by region. Deposit p99 was 6 to 14 s at a median of 0.5 s: a deposit needs credit, and keeps its position behind its trader's waiting orders.

## Forks alone

Not counting a fork's own blocks was not enough. In the model of `TestForksAloneStartNoLimit`, signers that need 60% of an interval, with forks in 5% of the blocks, started the limit after 58 blocks.
Each orphaned block now excuses 1.25 missed ones, up to 6, and that allowance falls by a quarter of a block in each block. None of four such loads starts the limit in 50,000 blocks, and starved signers still do within 20.
The price was that a real lag just after a fork was limited up to 1.5 s later, and that broke the promise of four blocks (N19, A34).

So there are now two limits. One follows the whole lag, falls by a quarter in each block from the fourth missed one, and ends as soon as no batch is that late.
The other ignores what forks explain, and rises slowly, as before. Without forks they fall together, so nothing changes. A block in which signers still replay a fork had room, so the promise does not allow excusing it.

A busy machine could not show the cost. These runs had the peak load and forks in 5% of the blocks, on 14 cores of a busy machine. Each pair ran alternately, and a star marks a run whose generator fell behind.

| Build | Order p99, s | Failed calls of 393,343 |
|---|---|---|
| Forks excuse blocks | 0.7; 1.1 | 0; 0 |
| One limit without the excuse | 11.8*; 10.8* | 11,626; 13,410 |
| Forks excuse blocks | 9.1*; 5.6*; 1.1* | 7,774; 43; 0 |
| Two limits, which is in use | 11.8*; 0.9; 6.0* | 28,142; 0; 470 |

At a load average over 200, two more runs with two limits had 45 and 13 s, around one with 17 s before. With starved signers and no forks, the excuse has no effect, but the withdrawal p99 was 4.2 and 6.0* s with it and 6.4 and 10.6* s without. That shows the noise.

A quiet machine with 32 cores showed no cost. It ran 5aca3725 and 7cc78e5d alternately, three times each, with 12 signers, 4 gateways, 15,000 calls and 71,000 quotes a second.
7cc78e5d has the two limits, and also the higher threshold of the prefault (PUBLIC-6) and the pacing's new window (NODE-602), so the table does not separate them. The host withheld 2 to 14 s of processor time in each run of about 170 s.

| Case | Figure | 5aca3725 | 7cc78e5d |
|---|---|---|---|
| Peak | Withdrawal p99, s | 0.76; 0.72; 0.74 | 0.72; 0.78; 0.73 |
| Peak | Order p99, s | 0.55; 0.48; 0.50 | 0.49; 0.51; 0.50 |
| Forks in 5% of the blocks | Withdrawal p99, s | 1.15; 1.05; 0.90 | 0.91; 1.14; 1.08 |
| Forks in 5% of the blocks | Order p99, s | 0.61; 0.51; 0.50 | 0.50; 0.56; 0.53 |
| Starved signers | Withdrawal p99, s | 2.35; 2.58; 2.65 | 2.32; 2.59; 2.60 |
| Starved signers | Failed calls of 551,001 | 56,748; 71,411; 77,289 | 46,298; 56,533; 52,886 |

No call failed at the peak or with forks. The crash on separate machines, where forks make batches later, has not run with the two limits.
