# Where the time goes

**Question.** Do the `fast` targets hold on separate machines, with limited links, real disks, 100,000 connections and the full state? If not, what is the limit?

## Method

125 virtual machines in the four regions of the profile: 100 signers and 12 gateways with 4 cores, and 5 replicas and 8 generators with 8. Each link carries 1 Gbit/s.
The links are software tunnels with an MTU of 60,000 bytes, which use the machines' own cores. Processors differ by up to a factor of 2, and the host took up to half of some machines' time.
Each of 100,000 traders has its own client and connection. The state has 2.25 million accounts, because the opening fee refused the rest of 2.9 million, and 0.97 to 1 million orders.
**Each figure is one run**, and later runs follow earlier ones on the same chain.

The commands are those of [the benchmark on several machines](../docs/trader-benchmark.md#on-several-machines). The clocks were set to within 1.5 ms. Stages come from the nodes' debug logs, through
`go run ./internal/dev/bench/blocktimes`, and from the replicas' `/v1/timings`. Processor, link and disk use come from `/proc`, read once a second.

**The limit** counts only round trips and the interval. With the leader in A, a commit is known in D, B, A and C after 37, 42, 70 and 77 ms, and a threshold's signatures reach A after 82.
An order from C takes 75 ms to the leader, waits up to 250 for a block, and 77 for its commit: 402. A withdrawal takes one more block: 652.

## First table: d583a5c8

Times are milliseconds, as the median and the slowest 1%. A stage counts from the block's timestamp.

| | Limit | 25,000 operations a second | Peak: 100,000 | 400,000 quotes and 7,500 calls |
|---|---|---|---|---|
| Withdrawal, slowest region | 527, 652 | 630, 850 | 1,060, **10,510** | 1,190, **7,220** |
| Order, slowest region | 277, 402 | 370, 580 | 580, **15,000** | 640, **5,270** |
| Payouts in 1 block | | 100% | **17%** | **0%** |
| The leader has built the block | 0 | 2, 6 | 6, 20 | 3, 8 |
| It has committed it | 70 | 88, 106 | 102, 130 | 97, 124 |
| Arrived at half of the signers | 42 | 83, 113 | 127, 156 | 113, 143 |
| At 90% | 77 | 103, 219 | 158, 235 | 136, 293 |
| At the last | 77 | 114, 227 | 169, 245 | 152, 310 |
| Signed by half | 42 | 98, 124 | 199, 267 | 287, 372 |
| By 90% | 77 | 116, 231 | 238, 354 | 1,441, 2,311 |
| By the last | 77 | 142, 267 | 328, 1,240 | 7,375, 9,037 |
| The batch is in the mempool | 82 | 138, 191 | 273, 357 | 443, 565 |
| First 90%: waiting for the commit and the block | | 82 (88%) | 126 (63%) | 113 (34%) |
| Verifying, or behind an earlier block | | 1 | 2 | 57 (17%) |
| Computing: applying and signing | | 10 (11%) | 73 (36%) | 167 (50%) |
| Last 10%: the block came late | | 89%, three quarters of them in C | 53%, mostly in C | 0% |
| A slower machine | | 11% | 47% | 100% |
| A signer's cores, of 4; Mbit/s sent; disk busy | | 0.13; 1; 1% | 0.41; 1; 0% | 0.82; 1; 1% |
| A gateway's | | 0.52; 8; 1% | 1.25; 22; 3% | 1.59; 11; 1% |
| The leader's, of 8 | | 0.89; 54; 2% | 1.45; 175; 4% | 1.10; 154; 2% |
| The replica in B | | 0.58; 76; 1% | 1.02; 262; 2% | 0.75; 228; 2% |
| Failed calls | | 0 of 309,375 | 5 of 892,931 | 39 of 346,618 |

No call had a wrong answer. Signing waits for no disk. The first load meets its targets, at 1.3 times the limit for a withdrawal. Its machines mostly wait for round trips.

### The hard cases

| Case | Result | Cause |
|---|---|---|
| The book is at `orders_max` | A block of the first load takes 44 ms instead of 10 | Every block scanned the book on one core, and sorted each side's candidates many times. That was half of the replay at the peak and with 400,000 quotes. |
| The first 15 s of the peak | Order p99 of 4 to 15 s, against 1.5 s afterwards | Each trader's first call made HTTP requests. One generator in C was also 2 s late. |
| 75,000 calls a second | **Collapse:** 12,500 a second completed, and 80,000 cancels failed | Clients left slow gateways, which then spent their time on new connections and reads, and replayed seconds late. The generators saturated too. |
| The leader is killed, at the first load | The next block after 1.09 s; order p99 3.3 s; one failed call | The median order took 530 ms even before the kill, so something had not recovered from the collapse. |
| Region A is cut off, at the first load | The next block after 1.4 s; payouts in 2 blocks; order p99 2.5 s in B, but 8.6 s and 101 failed calls in C | Gateways' reads timed out on healthy replicas. |
| The crash at the peak, without forks | The batch after 284, 430 ms | The clients' figures were lost, because the generators' replay of the earlier runs had not finished. |

A follower sends each block to 25 signers and 5 others. At the peak that takes 45 to 55 ms of its link, and is the largest part of the waiting after the round trips.

## Second table: 3370bb19

**Question.** Do the new trimming and the gateways' overload control hold at full size, and does the crash meet its targets with regions, forks and the full state together?

The network had 12 generators. Their traders now connect before the load, so **the cost of a trader's first call is no longer measured**. The book reaches its bound during the peak.

| | Limit | 25,000 operations a second | Peak: 100,000 | 60,000 calls and 40,000 quotes | 400,000 quotes and 7,500 calls |
|---|---|---|---|---|---|
| Withdrawal, slowest region | 527, 652 | 630, 780 | 850, **3,650**; elsewhere at most 1,400 | 1,030, 2,160 | 980, 3,970 |
| Order, slowest region | 277, 402 | 360, 520 | 430, **4,060**; elsewhere at most 870 | 740, 4,330 | 820, 4,080 |
| Payouts in 1 block | | 100% | 64% | 0% | 3% |
| The leader has committed the block | 70 | 82, 96 | 100, 157 | 110, 145 | 86, 115 |
| Arrived at half of the signers | 42 | 82, 104 | 130, 194 | 183, 217 | 106, 154 |
| At 90% | 77 | 111, 161 | 174, 324 | 221, 589 | 184, 564 |
| At the last | 77 | 124, 192 | 187, 357 | 254, 1,379 | 201, 669 |
| Signed by half | 42 | 98, 116 | 172, 228 | 235, 296 | 226, 376 |
| By 90% | 77 | 123, 175 | 215, 367 | 288, 633 | 314, 693 |
| By the last | 77 | 154, 208 | 272, 455 | 408, 1,993 | 2,417, 4,371 |
| The batch is in the mempool | 82 | 139, 193 | 245, 335 | 321, 518 | 319, 553 |
| First 90%: waiting for the commit and the block | | 82 (87%) | 135 (77%) | 191 (79%) | 116 (52%) |
| Computing | | 12 | 41 | 51 | 109 |
| Last 10%: the block came late | | 93%, mostly in C | 71%, mostly in C | 52% | 53% |
| A slower machine | | 7% | 29% | 48% | 47% |
| A signer's cores, of 4; Mbit/s sent; disk busy | | 0.13; 1; 1% | 0.30; 1; 1% | 0.43; 18; 1% | 0.60; 2; 0% |
| A gateway's | | 0.51; 5; 1% | 1.00; 14; 1% | 1.45; 24; 3% | 1.35; 9; 1% |
| The leader's, of 8 | | 0.93; 56; 3% | 1.37; 180; 7% | 1.74; 237; 4% | 0.97; 152; 1% |
| Failed calls | | 0 of 231,798 | 0 of 892,340 | 4 of 1,512,476 | **7,964 ladders** of 288,414 calls |

The trimming alone took a signer's replay from 72 to 39 ms at the peak, and from 167 to 106 with 400,000 quotes; no other change touched it. The gateways' changes were not separated.
The peak's slowest region had one gateway on a slow machine, whose replay was up to 1.2 s behind. With the quotes, the generators started 3 s late, and the makers got 365,572 outcomes a second.

| Case | Result |
|---|---|
| 120,000 calls a second | No collapse. Blocks were full at 97,000 calls a second. 6% of the calls were refused after 10 s, and no cancel failed; cancel p99 3.2 s. |
| The crash: peak load, full state, forks in 5%, and 25% of the signers dead or slow | 106,077 bids were refunded within 47 s. The median withdrawal took 1.15 s and 3 blocks. The generators started 5.5 s late, so the run's p99 of 6 s says little. From the 12th second on, the p99 of all calls in each 3 s was 0.67 to 2.95 s. 237 ladders failed. |
| 29 signers die* | No failed call, and payouts in at most 2 blocks |
| The leader is killed* | The next block after 0.91 s; order p99 1.8 s; payouts in at most 2 blocks; no failed call |
| Region A is cut off for 15 s* | The next block after 1.33 s; payouts in 2 blocks; outside A, order p99 2.4 s and no failed call |

*At 25,000 operations a second, and with only 100,000 accounts, because the command that builds the state was mistyped. No run had a wrong answer.

## Third table: 8fe5458b

**Question.** With 200 markets and generators that start on time, do 400,000 quotes, the crash, the bank run and a wiped signer meet their targets?

These were other machines, on which the host took more time. The state has 200 markets, of which 194 have only idle orders. A signer in C was wiped during the first load.

| | Limit | 25,000 operations a second | Peak: 100,000 | 400,000 quotes and 1,000 calls |
|---|---|---|---|---|
| Withdrawal, slowest region | 527, 652 | 660, **980**; elsewhere at most 720 | 1,040, 1,800; elsewhere at most 1,210 | 1,640, 3,270 |
| Order, slowest region | 277, 402 | 410, **700**; elsewhere at most 490 | 560, 1,580; elsewhere at most 740 | 950, 2,260 |
| Payouts in 1 block | | 100% | 6% | 2% |
| Arrived at half of the signers; at 90%; at the last | 42; 77; 77 | 96; 116; 145 | 148; 183; 200 | 118; 154; 179 |
| Signed by half; by 90%; by the last | 42; 77; 77 | 111; 135; 202 | 203; 246; 344 | 246; 400; 3,294 |
| The batch is in the mempool | 82 | 166, 219 | 278, 340 | 351, 493 |
| First 90%: waiting; behind an earlier block or verifying; computing | | 93; 1; 14 | 151; 2; 49 | 121; 49; 124 |
| Last 10%: a late block; a slower machine | | 67%; 33% | 42%; 58% | 5%; 95% |
| A signer's cores; a gateway's; the leader's | | 0.14; 0.49; 1.07 | 0.36; 1.19; 1.62 | 0.65; 1.58; 1.08 |
| Failed calls | | 0 of 231,798 | 0 of 892,340 | 0 of 126,179 |

The makers got 399,452 outcomes a second. Gateways no longer count their own lag as full blocks, but this run also had fewer single calls and a book below its bound, so it does not isolate that change.
The first load's miss came from C, where a gateway needed 68 ms for a tenth of the blocks, against 20 elsewhere. The runs do not separate the cost of 200 markets from the slower machines.

| Case | Result |
|---|---|
| The crash | No failed call. 106,040 bids were refunded within 48 s. **Order p99 1.9 s and withdrawal p99 2.8 s** in the slowest region. Payouts took a median of 3 blocks. The replicas had been restarted in turn a minute earlier, to enable forks, and **44 signers still followed a replica in another region**. The batch took 400 ms, against 297 in the second table. |
| The bank run: 101,219 withdrawals in 40 s, while D is wiped | No failed call; **94.2% of the slots** were used. Deposit p99 1.8 s. D's signers were live 11 to 24 s after their restart. |
| One wiped signer | It signed again 8 s after the wipe. |

## Fourth table: 14349e31

**Question.** Do a filler, forks, starved signers and a gateway's death meet their targets with 1 Gbit/s links and 3 million accounts, and do a fork's differences shorten the crash's tail?
One machine has no bandwidth limit, and no memory for 100 such states.

`accounts_max` was 4 million, so that 3 million accounts cost no fee. The runs followed each other on one chain, and the ten signers that the second suspended stayed so.
**The first three had a wrong set-up:** the round trips were added after the replicas had connected. A replica keeps a connection's shortest round trip, so the leader stayed in D,
on a machine that lost half of its time to the host, and each replica paced its link as if it had a queue. A route that becomes longer would do the same (LEDGER-280).

| Case | Result |
|---|---|
| A gateway dies at the peak | No failed call. Order p99 was 3.4 s in its region, whose other two gateways needed up to 0.8 s for a block, and 1.2 s elsewhere. |
| 45 signers get half of the processor time that they need at the peak | The lag peaked at 2.9 s and was gone after 13 s. Then the limit ended at once, the waiting orders filled six blocks, and **withdrawal p99 was 7.0 s**. See [backpressure.md](backpressure.md#on-separate-machines). |
| A filler, at 25,000 operations a second | Payouts in at most 2 blocks, no failed call and no election |
| Forks in 5%, after a rolling restart of the replicas | Payouts in at most 3 blocks; order p99 0.85 s and withdrawal p99 1.33 s. Every follower served its own region again. |
| The crash | The median withdrawal took 2 blocks instead of 3. **Order p99 4.6 s and withdrawal p99 6.6 s**, for two reasons. Each fork of two blocks started the backpressure, and orders then waited up to 4 s. In the last 6 s the host took 5 to 6 of the leader's 8 cores, and an election followed. |

With [differences](fork-differences.md), a fork's head left the replicas 290 to 320 ms after its timestamp, against 490 to 510 before.

Building the state took 77 s for each 20,000 senders once the round trips existed. A `Sender` reads 16 accounts at a time, and a replica confirms each read with a majority, which explains that by computation.

## Fifth table

**Question.** With the repaired backpressure, the gateways' batched reads and a correct set-up, which targets of `fast` does the finished code meet on separate machines?

The first chain ran 31b1f218. One gateway's machine needed 2.4 times the processor time of the other eleven, and was then replaced. The later chains ran 98e579bf.
[Performance](../docs/performance.md#the-fast-profile) has the results of every case. The fork row there is the fourth table's; the filler, the 29 signers, the leader and the region ran on the first chain.

| | Limit | 25,000 operations a second | Peak: 100,000 | The crash | 400,000 quotes |
|---|---|---|---|---|---|
| Withdrawal, slowest region | 527, 652 | 600, 720 | 930, 1,420 | 1,110, **2,920** | 1,080, 2,460 |
| Order, slowest region | 277, 402 | 350, 480 | 540, 990 | 540, **1,850** | 560, 1,770 |
| Payouts in 1 block | | 100% | 45% | 0% | 2% |
| The leader has built the block | 0 | 2, 4 | 6, 14 | 8, 83 | 2, 4 |
| It has committed it | 70 | 80, 91 | 98, 118 | 99, 201 | 97, 109 |
| Arrived at half of the signers | 42 | 85, 105 | 133, 159 | 121, 759 | 98, 136 |
| At 90% | 77 | 111, 164 | 170, 220 | 155, 807 | 128, 181 |
| At the last | 77 | 124, 176 | 188, 364 | 178, 825 | 147, 484 |
| Signed by half | 42 | 99, 118 | 192, 219 | 192, 993 | 227, 405 |
| By 90% | 77 | 124, 179 | 234, 283 | | 444, 1,372 |
| By the last | 77 | 139, 201 | 298, 464 | | 1,494, 3,745 |
| The batch is in the mempool | 82 | 136, 190 | 262, 294 | 309, 808 | 334, 651 |
| First 90%: waiting; verifying or behind; computing | | 83; 1; 12 | 130; 2; 57 | | 98; 31; 129 |
| Last 10%: a late block; a slower machine | | 98%; 2% | 71%; 29% | 36%; 64% | 4%; 96% |
| A signer's cores; a gateway's; the leader's | | 0.14; 0.43; 1.00 | 0.43; 1.11; 1.61 | 0.45; 1.21; 2.25 | 0.69; 1.41; 1.26 |
| The leader's Mbit/s sent; its disk busy | | 50; 1% | 158; 2% | 186; 4% | 132; 1% |
| Failed calls | | 0 of 231,798 | 0 of 892,340 | 0 of 1,159,311 | 0 of 101,202 |

The first column is the second of three runs. A replacement of a fork keeps its orphan's timestamp, which adds up to 500 ms to the crash's slowest stages.
The ordinary load is within 1.1 to 1.4 times its limit. The crash's seconds without a fork have a p99 of 0.7 to 0.9 s for all calls, so forks are its whole miss.

### What stood in the way at 699c950e

- **A gateway replays a fork on one core.** It undoes two blocks and applies three, at 75 to 150 ms each, so the new head's results leave 0.8 to 0.9 s after its timestamp. It then needs four blocks to catch up.
- **A follower's link.** At the peak, 130 of a signer's 190 ms are waiting, and round trips explain about 55. Passing the block on within the region would save about 35 ms (computed), and the peak lacks 12 for payouts in one block. It is not built.
- **Shards across regions.** From 768 KiB on, a block takes a second hop between regions. Under a filler it arrives after 225 ms, and payouts take 2 blocks.
- **One core replays.** A quote costs 0.75 µs, and its profile is flat. So 400,000 a second take half of each interval, and the slowest machines fall seconds behind.
- **Without region A** the remaining signers are needed almost without exception, across a round trip of 220 ms. The median batch takes 300 to 350 ms, and the slowest tenth over 450.
- **A slow gateway keeps its traders** until it is 3 s behind. In three of the five tables, one such machine decided its region's p99.
- **The reserve for deposits** takes 100 slots of every fifth block, so a bank run can use at most 95.5%.

## Sixth table

**Question.** Do the faster forks, the faster delivery and the new admission meet the targets of the crash, the peak, a slow gateway, starved signers, starved replicas and a lost region, with 100 signers, 1 Gbit/s links and the full state?
One machine has the memory for 12 signers with a tenth of that state, and its links have no limit. The targets are stated for the reference network, so no smaller one answers it. 699c950e runs on the same machines.

### On one machine first

699c950e and b9ed08c9 ran alternately on a quiet 32-core machine. The peak has 12 signers in emulated regions, 8,000 traders, 300,000 idle orders and `--rate 15000 --maker-rate 71000`; the crash and the starved signers add their `--fault`.
The quotes are the command of [Performance](../docs/performance.md#quotes). The new commit had `--cold-percent 0`. The host withheld 6, 2 and 14 processor seconds from the old rounds, and 66, 17 and 3 from the new ones. No run had a wrong answer.

| Three runs each; p99 of the slowest region | 699c950e | b9ed08c9 |
|---|---|---|
| Peak: withdrawal, s | 1.04, 0.76, 0.74 | 0.75, 0.73, 0.77 |
| Its payouts in 1 block | 90%, 100%, 100% | 100% each |
| Its batch in the mempool, p99, ms | 303, 208, 204 | 154, 147, 155 |
| Crash: withdrawal, s | 1.68, 1.19, 1.27 | 1.23, 1.47, 1.15 |
| Its orders, s | 0.68, 0.66, 0.63 | 0.64, 0.60, 0.56 |
| Starved signers: withdrawal, s | 3.46, 3.09, 3.14 | 2.98, 2.64, 2.61 |
| 400,000 quotes: payouts in 1 block | 52%, 100%, 99% | 100% each |
| Their batch in the mempool, p99, ms | 1,943, 208, 293 | 164, 156, 152 |

The crash's ranges overlap, so one machine shows no gain there. An earlier report that the fixes before 14202eb6 had slowed the peak by 60 ms was not explained, and the new peak is no slower than the old one.
In `standard` (25 signers, 10,000 calls a second), withdrawal p99 was 6.41, 6.23 and 6.28 s at 699c950e, and 6.32, 6.31 and 6.26 s at 2c009d8d. Order p99 was 3.57, 3.35 and 3.39 s against 3.42, 3.42 and 3.41.

### Halfway: 203cd277

This run showed what was left, on other machines than the next table's. Each figure is one run.

| Case | Withdrawal p99 in A, B, C and D, s | Payouts | Batch in the mempool, ms |
|---|---|---|---|
| Peak | 0.99, 1.14, 1.07, 1.37 | 87% in 1 block | 233, 275 |
| Crash | 1.68, 1.81, 1.90, 1.74 | 1.7% in 5 blocks | 288, 481 |
| A slow gateway in C | 0.71, 0.72, 0.80, 0.79 | All in 1 block | 164, 201 |
| Starved signers | 3.67, 4.38, 3.72, 4.98 | Up to 13 blocks | 1,149, 3,209 |

The crash's fifth block turned out to be a rule's, and not the machines' ([fork-latency.md](fork-latency.md)).

### On separate machines: 0a579d37

Both commits ran on the same 129 machines, and none was replaced. The host took up to 3 of a replica's 8 cores, and up to 2 of a signer's 4. Each crash had a new chain with the same seed of the forks.
The order was: crash (new, old, new); two peaks, the slow gateway, starved replicas and starved signers (new, one chain); a peak and starved replicas (old); a crash (new); a peak and the lost region (new).
**699c950e ran only once for each case.** Its benchmark connects every trader before the load. The new one leaves a tenth cold, and reports their first calls apart from these figures.

**One earlier crash run, of 9c7b8e27, has no check.** The script that drove the machines stopped the ledger 4 s after the load, while calls were open. Until then it was the worst run: withdrawal p99 2.2 to 2.8 s, order p99 up to 2.7 s,
and 7,314 orders and ladders refused as `overloaded`. The host took 2.7 cores from its leader, which needed up to 400 ms to build a block, and the gateways' [pacing](ledger-pacing.md) probably reacted to that. The run of 699c950e after it did not finish its set-up in time.

| | Limit | Peak, 699c950e | Peak, three runs | Crash, 699c950e | Crash, three runs |
|---|---|---|---|---|---|
| Withdrawal p99, slowest region, s | 0.65; 1.15 | 1.51 | **1.18**, 0.85, **1.10** | 2.09 | **2.20, 1.69, 2.15** |
| In the other regions | | 0.99 to 1.11 | 0.70 to 0.85 | 1.86 to 2.01 | 1.44 to 1.75 |
| Of all withdrawals | | 1.33 | 0.95, 0.84, 0.86 | 2.02 | 1.75, 1.63, 1.61 |
| Order p99, slowest region, s | 0.40; 0.9 | 1.25 | 0.77, 0.60, 0.66 | 1.03 | **1.07**, 0.89, 0.76 |
| Cancel p99 | | 1.24 | 0.67, 0.57, 0.60 | 1.03 | 0.85, 0.87, 0.76 |
| First orders, p99, all regions | | | 0.93, 0.62, 0.73 | | 1.03, 1.14, 0.81 |
| Payouts in 1 block | | 86% | 100% each | 3% | 8%, 10%, 31% |
| In 4 blocks; in 5 or more | | | | 6%; 8% | 7%, 9%, 7%; 0.7%, 0.5%, 0 |
| The last refund, s | | | | 50 | 40, 39, 40 |
| Failed calls | | 0 | 0 | 0 | 0 |

The stages are those of the last run of each case, in milliseconds after the block's timestamp, as the median and the slowest 1%.

| | Limit | Peak, 699c950e | Peak | Crash, 699c950e | Crash |
|---|---|---|---|---|---|
| The leader has built the block | 0 | 4, 10 | 5, 8 | 5, 64 | 6, 37 |
| It has committed it | 70 | 89, 102 | 90, 98 | 93, 191 | 91, 160 |
| Arrived at half of the signers | 42 | 123, 173 | 99, 108 | 126, 694 | 100, 393 |
| At 90% | 77 | 169, 622 | 133, 144 | 161, 780 | 132, 689 |
| At the last | 77 | 215, 672 | 171, 225 | 187, 804 | 164, 740 |
| Signed by half | 42 | 165, 216 | 131, 140 | 180, 844 | 142, 690 |
| By 90% | 77 | 215, 676 | 173, 187 | | |
| By the last | 77 | 311, 731 | 223, 327 | | |
| The batch is in the mempool | 82 | 225, 305 | 181, 212 | 294, 683 | 241, 384 |
| First 90%: waiting; verifying or behind; computing | | 130; 2; 38 | 96; 3; 30 | | |
| Last 10%: a late block; a slower machine | | 82%; 18% | 83%; 17% | | |
| Applied by half of the gateways | | 167, 234 | 134, 158 | 184, 660 | 146, 343 |
| A signer's cores; Mbit/s sent; disk busy | | 0.40; 1; 1% | 0.40; 17; 9% | 0.51; 2; 1% | 0.46; 19; 9% |
| A gateway's | | 1.27; 13; 1% | 1.44; 18; 10% | 1.41; 16; 1% | 1.53; 21; 10% |
| The leader's | | 1.63; 179; 1% | 1.61; 95; 2% | 2.19; 218; 2% | 2.02; 110; 2% |

These changes ran together. [regional-shards.md](regional-shards.md), [round-trip-probes.md](round-trip-probes.md), [sustained-blocks.md](sustained-blocks.md), [page-faults.md](page-faults.md) and [fork-latency.md](fork-latency.md) have what was measured of each by itself.
The nodes' disks are busier than at 699c950e, and the cause was not traced.

| One run each | 699c950e | 0a579d37 |
|---|---|---|
| A gateway in C runs 40% of the time, at the ordinary load | | Withdrawal p99 0.79 s; 0.75 in C |
| 45 signers get half of the processor time that they need | | Withdrawal p99 4.15 s; cancel p99 0.74 s. 281,000 orders and ladders were refused, and deposits waited up to 15 s at the p99. |
| The replicas get half | Collapse: cancel p99 28 s, 3,634 failed cancels, blocks up to 9 s apart, and under 1% of the calls completed in the worst 3 s | Cancel p99 0.99 s, no failed cancel, and at least 52% of the calls completed in every 3 s. Accepted orders waited up to 11 s at the p99, and so did deposits. |
| Region A is cut off for 15 s, at the ordinary load | | The next block after 1.22 s; every payout in at most 2 blocks; no failed call outside A |

## Seventh table

**Question.** Since the sixth table, forks start the backpressure again as promise N19 says, gateways pace their orders by a new signal ([NODE-603](bugs/NODE-603-jitter-mistaken-for-a-queue.md)), and the ledger selects small transactions differently.
Do the crash, the peak, starved replicas and starved signers still behave as in that table? One machine showed no loss, but it holds 12 signers, a tenth of the state and no link limit, and its crash already meets the target that the reference network misses.

544c8818 ran on 129 machines, and none was replaced. The order was: a crash; three peaks, starved replicas and starved signers on one chain; a crash of 699c950e; two crashes. Each crash had a new chain with the same seed of the forks.
No run had a wrong answer. The clocks were set once, and the replica in B then seems to have drifted by up to 40 ms. That shifts the stages, but not the calls' latencies, which one clock measures.

| | Limit | Peak, three runs | Crash, 699c950e | Crash, three runs |
|---|---|---|---|---|
| Withdrawal p99, slowest region, s | 0.65; 1.15 | 0.84, 0.84, 0.86 | 2.41 | **2.12, 2.02, 2.38** |
| Of all withdrawals | | 0.83, 0.83, 0.85 | 2.02 | 1.69, 1.73, 2.29 |
| Order p99, slowest region, s | 0.40; 0.9 | 0.55, 0.57, 0.58 | 1.09 | 0.73, 1.00, **4.34** |
| Cancel p99 | | 0.55, 0.57, 0.57 | 1.09 | 0.72, 0.93, **1.26** |
| First orders, p99, all regions | | 0.59, 0.59, 0.61 | | 1.05, 1.48, 2.34 |
| Payouts in 1 block | | 100% each | 1% | 19%, 25%, 8% |
| In 4 blocks; in 5 or more | | | 5%; 4% | 6%, 3%, 8%; 0.9%, 0, 0.8% |
| The last refund, s | | | 49 | 39, 38, 39 |
| Failed calls | | 0 | 0 | 0, 0, 7 |
| The most cores that the host took from a replica, of 8; from a gateway, of 4 | | 0.7; 0.3 | 1.3; 0.5 | 0.6, 1.7, 3.7; 0.7, 1.2, 1.9 |

In the third crash, the host took 3.7 cores from the replica in B, and orders waited longest in B. That fits the gateways' pacing, which holds orders back for a slow replica, but it was not traced. The seven failures were orders refused as `overloaded`.
Building the state took 27 to 33 s four times, and 289 s before the second of the new crashes. The cause is unknown; one set-up of 699c950e in the sixth table was also late.

| Median and slowest 1%, ms after the block's timestamp | Limit | The third peak | Crash, 699c950e | The second crash | The third crash |
|---|---|---|---|---|---|
| The leader has built the block | 0 | 7, 11 | 6, 58 | 7, 60 | 7, 60 |
| It has committed it | 70 | 94, 107 | 92, 171 | 95, 177 | 95, 180 |
| Arrived at half of the signers | 42 | 89, 100 | 114, 672 | 84, 391 | 104, 633 |
| At 90% | 77 | 115, 131 | 162, 773 | 124, 704 | 155, 734 |
| At the last | 77 | 122, 142 | 176, 818 | 134, 833 | 174, 799 |
| Signed by half | 42 | 131, 146 | 171, 827 | 137, 519 | 152, 718 |
| By 90% | 77 | 161, 175 | | | |
| By the last | 77 | 196, 290 | | | |
| The batch is in the mempool | 82 | 185, 204 | 297, 724 | 248, 405 | 269, 514 |
| First 90%: waiting; verifying or behind; computing | | 89; 3; 37 | | | |
| Last 10%: a late block; a slower machine | | 72%; 28% | | | |
| Applied by half of the gateways | | 139, 161 | 179, 678 | 147, 534 | 177, 555 |
| A signer's cores; Mbit/s sent; disk busy | | 0.44; 17; 6% | 0.49; 2; 0% | 0.47; 19; 5% | 0.49; 19; 4% |
| A gateway's | | 1.68; 18; 8% | 1.50; 16; 1% | 1.74; 21; 6% | 2.04; 24; 5% |
| The leader's | | 2.15; 96; 3% | 2.35; 216; 2% | 2.36; 109; 3% | 2.34; 112; 3% |

| One run each, at the peak | Result |
|---|---|
| The replicas get half of the processor time that they need | Cancel p99 0.99 s, no failed cancel, and at least 67% of the calls completed in every 3 s. Accepted orders waited up to 11 s at the p99. |
| 45 signers get half | Withdrawal p99 3.62 s; cancel p99 0.67 s. 314,000 orders and ladders were refused, deposits waited up to 15 s at the p99, and ten signers were suspended. |

**Answer.** The changes cost nothing that these runs show. The peak met its target on these machines, and the crash missed its own as before.

## What stands in the way

- **A fork costs a withdrawal 4 blocks in the crash.** With a quarter of the signers out, the batch needs region C, and reaches the leader after 241 to 279 ms. So a payout usually takes 2 blocks, and a fork of depth 2 repeats those.
  3 to 9% of the payouts took 4 blocks, which with the wait for a block and the round trips is 1.3 to 1.6 s. Meeting 1.5 s needs the batch about 40 ms sooner, or signatures that survive a fork.
- **Signers wait 100 ms for a block, against a limit of 42 to 77.** The leader commits at 90 ms, and no signer starts before its replica knows that. Applying a block before its commit would hide most of the replay's 30 to 39 ms. It is not built.
- **A few withdrawals in one region decide the p99.** A region has only 220 to 290 in a run, so its p99 is the third slowest. In two crash runs, four in B took 2.1 to 2.4 s, although one of those runs had no payout above 4 blocks. They were not traced.
- **C at the peak** missed 0.9 s in the two runs of the sixth table that were the first load on their chain. Their first 3 s were the slowest, which suggested cold gateways. The seventh table's first load met the target, so the machines are as likely a cause.
- **Full blocks of crossing ladders** take 202 to 243 ms of the 250 on an idle machine, and more than the interval on a busy one.
- **The reserve for deposits** takes 100 slots of every fifth block, so a bank run can use at most 95.5%.
