# Independent check of the promises

A model that wrote none of the product's code made this check. The audit and the simulation replay the production state
machine and read the ledger, so neither sees what a node tells a client. `tools/promisecheck` does
([manual](../docs/promise-check.md)). Every fault that it found was on that side: none lost, duplicated or misdirected a coin.

## The promises

Names in the last column are checks of the tool. docs/promises.md repeats 1 to 9 with their conditions.

| # | Promise | Source | Checked by |
|---|---|---|---|
| 1 | Funds in open orders are within the limit at every block | Requirement P1 | `P1-limit`, at each block that some node served. Blocks below a fork's tip are rarely served. Prices are the nodes'. |
| 2 | Any excess is refunded within 40 blocks | P2 | `P2-refund-deadline` |
| 3 | A deposit is credited or refunded exactly once | P3 | `P3-deposits`, `balances` |
| 4 | Nothing leaves custody without threshold signatures on the replayed state | P4 | `P4-authorization`. Blocks name the signers but omit the signatures, so the ledger is trusted to verify them. |
| 5 | Live nodes publish one state hash for a final block | P5 | `P5-state-hashes` |
| 6 | Below the threshold, withdrawals are delayed, never duplicated or lost | P6 | `P6-paid-once`, with two thirds or all of the nodes down |
| 7 | A mass refund never pays twice | F1 | `P6-paid-once`, with up to 1,811 refunds at once. Only `refund-storm` has 20,000. |
| 8 | Lagging nodes delay payouts and do not stop them | F2 | `payout-latency`, with paused nodes. Only `lagging-nodes` has 30 of 100. |
| 9 | A rotation neither loses nor replays signatures | F3 | `P4-authorization`, `P6-paid-once`. Only `signer-rotation` has 2,000 in flight. |
| 10 | A withdrawal is paid in the next block, also after a collector's or the ledger's restart | README, signature-exchange.md | `payout-latency`; the block after a ledger interruption is exempt |
| 11 | A backlog fills every block | settlement.md | `payout-latency`; see fault 6 |
| 12 | A fork never separates a payment from its cause | settlement.md | `P4-authorization`, `P6-paid-once`, with forks that drop transactions |
| 13 | A payout's memo has its kind and an id derived from its cause; an eviction pays one transfer for each trader and coin | protocol.md, exchange-rules.md | `P6-paid-once` |
| 14 | Memos ignore case and spacing; an unreadable, rejected or far-priced one is refunded in full | exchange-rules.md | `P3-deposits`, `P6-paid-once` |
| 15 | A rejected operation changes nothing; rounding creates no value | exchange-rules.md | `balances`, `trades` |
| 16 | An order trades within its price, quantity and expiry | exchange-rules.md | `trades` |
| 17 | Price-time priority, eviction order, queue fairness, fees | exchange-rules.md, settlement.md | Not checked: it needs a second state machine. The core's model tests are that. |
| 18 | A published block survives a crash or power loss; block h is final once h+2 exists | ledger.md | `ledger-durability` |
| 19 | Killing, wiping, corrupting or restoring a node loses nothing | runbook.md, architecture.md | All checks, under those faults |
| 20 | A syncing node serves no state and signs nothing | api.md, signature-exchange.md | `syncing`. Peer traffic is encrypted, so signing is the node's own report. |
| 21 | A restarted node is live only once it has caught up | runbook.md | `restart` |
| 22 | What a response calls final never changes | api.md | `final-lookups`, `P5-state-hashes`, `streams` |
| 23 | History is the same on every node or flagged incomplete; a lookup then answers 503, not 404 | api.md | `equal-responses`, `final-lookups` |
| 24 | A cursor resumes on any node, exactly once; forks are announced | api.md, go-client.md | `streams`, `balances` |
| 25 | Book updates keep a client's book right | api.md | `book-streams` |
| 26 | A request executes at most once, is resubmitted until final, and its error says whether it may have executed | go-client.md | `client-outcomes` |
| 27 | A node that lags or is cut off marks its responses stale | api.md | Measured by `restart`, not enforced. In run 9, four responses just after a pause were over 8 blocks old and unmarked. |
| 28 | A node leaves a dead or cut-off mirror | ledger.md, configuration.md | `payout-latency`, on separate machines |
| 29 | Theft, divergence and a missing rules version halt a node; lying peers cost no block | signers.md, signature-exchange.md | Only that no honest node halts. `faulty-signers` and the simulation inject these. |
| 30 | Elections, removals, votes, unbonding, the trade feed and the custody cap follow their rules | signers.md | Not checked: operators only leave and bond again here |
| 31 | Size and rate limits, retention, the page, the TypeScript client, key files and speeds | api.md, web.md and others | Not checked: they do not depend on node failures, and have their own tests |

## Design

Amounts and recipients come from what the traders signed, and payments from the ledger. The nodes contribute only decisions:
which operations applied, which orders matched and which were evicted. Every balance that a node serves must then equal the
sum of those parts, so a missing or repeated stream message fails too. All nodes get the same randomly chosen requests at each
height, which turns any difference between two histories into a comparison of two responses.

The test corrupts a real record in 33 ways and requires the matching violation from each of the 17 checks.

## Runs on one machine

`run-local`, on 32 cores shared with other work. Latency is in blocks and includes forks and outages.

| Run | Seed | Nodes | Block | Blocks (orphaned) | Requests | Payouts | Restarts | Latency p50, max | Result |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 1 | 14 | 1 s | 83 (23) | 15,737 | 6,191 | 46 | 1, 5 | Checker error A; fault 1 in a log |
| 2 | 2 | 10 | 300 ms | 446 (258) | 19,754 | 8,839 | 70 | 2, 14 | Fault 2 |
| 3 | 3 | 20 | 1 s | 153 (33) | 59,376 | 27,391 | 83 | 1, 5 | Pass |
| 4 | 4 | 7 | 1 s | 122 (35) | 3,478 | 1,524 | 34 | 1, 9 | Pass; built with `-race`, no race |
| 5 | 5 | 10 | 200 ms | 1,245 (586) | 52,549 | 22,905 | 144 | 1, 32 | Fault 3 |
| 6 | 6 | 28 | 500 ms | 570 (41) | 57,727 | 25,122 | 322 | 1, 12 | Fault 3 |
| 7 | 5 | 10 | 200 ms | 1,237 (582) | 48,733 | 21,341 | 144 | 1, 32 | Pass: run 5 after the fix |
| 8 | 6 | 28 | 500 ms | 567 (41) | 54,971 | 24,091 | 313 | 1, 14 | Pass: run 6 after the fix |
| 9 | 9 | 12 | 700 ms | 547 (251) | 60,693 | 26,379 | 92 | 2, 38 | Faults of up to 25 s. Fault 5; checker error B |
| 10 | 10 | 8 | 150 ms | 2,553 (1,121) | 99,397 | over 43,000 | 135 | 1, 54 | Failed: limits 1 and 2; checker error B |
| 11 | 9 | 12 | 700 ms | 544 (251) | 65,807 | 28,497 | 92 | 1, 36 | Pass: run 9 after the fix |
| 12 | 12 | 16 | 1 s | 375 (176) | 105,428 | 45,719 | 142 | 1, 18 | Fault 6; checker error C |
| 13 | 13 | 10 | 250 ms | 1,559 (885) | 100,794 | 44,441 | 178 | 2, 20 | Checker error C |
| 14 | 12 | 16 | 1 s | 377 (176) | 102,169 | 44,470 | 142 | 1, 18 | Pass: run 12 at 856bb1c; 2 blocks exempt as in fault 6 |

Apart from fault 6, no payout missed a block for which a connected threshold was seen signing.

## Runs on separate machines

30 one-core virtual machines with one node each, and one each for the ledger, a mirror that a third of the nodes prefer, and
1,000 traders. Blocks take 3 s, and 10% are forks that drop transactions. Throughout, the nodes' clocks are off by up to an hour
either way, and their links have an 80 ms round trip and 2% loss.

| Second | Fault |
|---|---|
| 20, 390 | 8 nodes, the most that may fail, lose power for 15 s and 12 s |
| 42, 200 | The price falls by 95% |
| 45 | 14 nodes' disks have 20 operations a second, for 65 s |
| 65 | The ledger loses power and returns with its clock 10 minutes back |
| 85 | 8 nodes are cut off from everything for 30 s, and one of them leaves. It bonds again at 205. |
| 135 | A partition of 16 and 14 nodes, for 25 s |
| 175 | The mirror is cut off from the ledger for 20 s |
| 222 | All nodes, the ledger and the mirror lose power. 8 nodes return with empty disks, and the ledger's clock jumps 2 hours. |
| 260 | The ledger's disk has 40 operations a second, and it loses power meanwhile |
| 265 | 8 nodes lose 25% of their packets, with reordering and duplicates, for 45 s |
| 325 | 8 nodes can receive but not send, for 20 s |
| 358 | 14 nodes are paused for 18 s |

| Commit | Blocks (orphaned) | Requests | Payouts | Largest eviction | Refund latency, max | Latency p50, p99, max | Result |
|---|---|---|---|---|---|---|---|
| 58f4342 | 148 (18) | 64,369 | 29,174 | 1,795 refunds | 4 | 1, 7, 8 | All 17 checks pass; no process crashed or logged an error |
| 856bb1c, after the last fix | 164 (22) | 62,979 | 28,538 | 1,811 refunds | 4 | 1, 7, 8 | The same, with no block exempt as in fault 6 |

The longest latency equals the length of the partition that left no threshold.

## Faults of the system

Faults 1 to 5 have a fix and a test.

| # | Fault | How it showed | Fix |
|---|---|---|---|
| 1 | A history that had lost a table called itself complete, so it would deny final deposits and payouts. Pebble takes a damaged last MANIFEST record for a torn write, while the newer log still lists that table's blocks as saved. | No check failed. One log line among 46 rebuilds said that block 1 had the state hash zero; that node noticed only because its snapshot was damaged too. Truncating the MANIFEST by one byte reproduced it. | Write markers, checked at open. The first version kept marker 1 and missed any loss from batch 2 on, which a test of every lost range showed. Counting the block records would be simpler, but reads the whole class at each start. |
| 2 | `/v1/queue` on a backfilling node omitted causes and had no `history` object | 1 of 23,652 comparisons in run 2 | It reports its coverage |
| 3 | A book stream rolled back below a block that it had called final, and sent block 891 after 892. The book is read from the state, which can be ahead of the forks that the stream announces. Its levels were right. | 24 messages in runs 5 and 6 | A book that is ahead skips those forks, and its updates ascend |
| 4 | The Go and TypeScript clients ended a stream when one node, fresh from a snapshot, refused its cursor | Reading the code for fault 3 | It tries the other nodes first |
| 5 | `subscribed` at block 192 called 191 final. After a fork and a second failover, the stream rolled back to 190 and repeated 191, so a client that acts on final events would act twice. | 3 of 48,118 rollbacks in run 9 | The reply vouches only for the cursor's height less two |
| 6 | The manual claimed that a backlog always fills its blocks. After a fork or the end of an outage leaves one block partly filled, batches that are already sealed straddle the next boundaries. | 3 blocks of run 12 paid 490, 489 and 236 transfers | Not fixable while a batch is never rebuilt, which safety needs. The manual now states the cost, at most that one block. The check exempts exactly this case and counts it. |

Checker errors: (A) it did not subtract an operator's new bond from the KAL total; (B) it took the newly added `stale` flag for
a difference between nodes; (C) it took a block below a fork's tip, which a node serves for a moment while it applies the branch,
for a restarted node's old state. The `stale` flag itself answers an early observation of this check, that a cut-off node stayed ready.

## What remains

1. A node cannot resume a cursor from below the snapshot that it started from. When all nodes restart just after a snapshot,
   a quiet topic gets `cursor_expired` everywhere and must reload over HTTP. That is announced and documented. It ended one
   of the recorder's streams in run 10, so that run's checks of funds say nothing after block 1,759.
2. P2 needs a threshold. In run 10 an outage during an eviction made 172 refunds take up to 53 blocks of 150 ms. The check makes
   no allowance for outages, and was left so.

## Rules version 2

Another model that wrote none of the product extended the tool. The sections above describe version 1.

| # | Promise | Source | Checked by |
|---|---|---|---|
| 32 | At most 10% is suspended; moving coins takes over 70% of the active and 63% of the elected weight | G1, signers.md | `suspension`, on each authority on the ledger. Under failures only: no operator colludes here. |
| 33 | Failures never unseat a signer or lower the limit | G3 | `suspension` |
| 34 | No membership change leaves less bond than the open bids | G2 | `P1-limit`, for one leaver. Admissions, expulsions and votes are not exercised. |
| 35 | Payouts continue while a threshold runs: 2 blocks without peers, 1 through the relay | G4, signature-exchange.md | `posted-signatures`, `payout-latency`, `node-progress` |
| 36 | A stall and its cause are reported within 3 blocks | runbook.md | `stall-reports`, in the status only. `equal-responses` compares the queue's copy between nodes. |
| 37 | Each batch publishes the replayed state of its anchor's parent | checkpoints.md | `checkpoints` |
| 38 | A verified balance is right; altered and stale proofs are refused | checkpoints.md | `balance-proofs`, with the Go verifier only |
| 39 | A node loads only a certified snapshot, and catches up without one | checkpoints.md | `snapshot-sources`, over HTTP. Not a lying peer or threshold. |
| 40 | Replicas lose or contradict no published block | ledger.md | `ledger-durability` for each replica, `ledger-replicas`. Not with split forks. |
| 41 | A block follows within 6 s of the leader's loss | Failover target | `ledger-failover` |
| 42 | The price resists manipulation; work and memory are bounded; latency with slow nodes | G5, G6, signers.md | Not checked: they need adversarial or slowed workloads |
| 43 | Frozen custody, trade-only keys, the dead-man switch, market halts, statements, reserves, the upgrade | Various | Not checked |

The checker takes no list of faults, which would need synchronized clocks and could excuse anything. It infers outages and
elections from statuses. The cost is that the latency checks excuse a node that wrongly stops signing; `node-progress` bounds
that at 10 blocks for a node with all its peers. The elected set is the genesis less those who asked to leave, so a wrongful
removal counts as a suspension. `payout-latency` now excuses the 12 s before a node first reports a lost ledger, since the
relay's target is 2 blocks at the onset. That was added before any run had that fault.

The recorder holds back a trial node's block stream until it has loaded or rejected the snapshot, so that the replay of a short
chain cannot overtake the download. Tests corrupt a real record in 23 more ways. As a test of the recorder itself, a binary built
without the snapshot certificate check failed `snapshot-sources` on both certificate alterations.

`run-local` with three replicas, on a heavily shared machine:

| Run | Seed | Nodes | Block | Requests | Proofs | Altered snapshots | Leader changes | Failover, max | Result |
|---|---|---|---|---|---|---|---|---|---|
| 15 | 1 | 20 | 1 s | 29,921 | 540 | 20 | 2 | 1.6 s | Pass; stall reports untested, so the first pause is now longer |
| 16 | 1 | 10 | 1 s | 235 | 139 | 7 | 2 | 1.6 s | Pass; the test fixture |
| 17 | 2 | 20 | 1 s | | | | | | Never started: fault 7 |
| 18 | 3 | 10 | 3 s | 14,223 | 158 | 10 | 6 | 2.6 s | Pass; stall reports untested |
| 19 | 4 | 14 | 1 s | | | | | | Never started: fault 7 |
| 20 | 2 | 20 | 1 s | 39,101 | 620 | 24 | 4 | 1.7 s | Pass at 1c71a5a, all 26 checks exercised |
| 21 | 4 | 14 | 1 s | 29,942 | 410 | 18 | 8 | 2.0 s | The same |
| 22 | 9 | 12 | 600 ms | 50,037 | 772 | 51 | 8 | 1.5 s | Failed at 1c71a5a: fault 8 |
| 23 | 9 | 12 | 600 ms | 48,278 | 756 | 43 | 8 | 1.5 s | Pass: run 22 at d4ae132, after both fixes |

| # | Fault | How it showed | Fix |
|---|---|---|---|
| 7 | A replica without a chain exits if no other replica listens yet | `run-host` started all at once, against the documented order | It waits (6292a5e). Confirmed by starting two empty replicas 3 s before the first. |
| 8 | A node that never saw a fork's orphaned blocks counts the replacement blocks as missed. For one block it reported a stall, 0% signing, and an honest signer as withholding. | 7 of 25,606 comparisons in run 22 | It reads the fork from the block's branch (d4ae132). Live nodes' statuses disagreed on settlement at 10 blocks of run 22 and at none of run 23. The check is unchanged. |

### On separate machines

30 nodes, three ledger replicas and 1,000 traders, with round trips of 80 ms, 2% packet loss and clocks off by up to an hour. The faults
were pauses, partitions, slow disks, 25% loss, a leave, two price falls, power loss of every machine, empty disks and a destroyed leader.

| Commit | Operations | Payouts | Slowest payout, blocks | Slowest failover | Result |
|---|---|---|---|---|---|
| 9769210 | 173,101 | 33,345 | 7 | 4.7 s | Pass, all 26 checks exercised |
| f7072b3 | 135,805 | 26,040 | 7 | 4.4 s | The same, after the last change to the node and the ledger |

Two more local runs used the defaults: one failed at 2bf9d9f with the symptom of fault 8, and one passed at ac1f492, after its fix.

## Gateways, ledger restarts and rules version 3

A third model that had written none of the product extended the tool. It then wrote the fixes for the faults that it found.

| # | Promise | Source | Checked by |
|---|---|---|---|
| 44 | No trader keeps takers from a quote or makes the price stale | G5 | `G5-quotes`, in part: no served book is crossed, and the price is fresh while a threshold signs, also under a filler. The nodes use a file feed, and no trader manipulates. |
| 45 | A block takes at most 2 s, and a node at most 4 GiB | G6 | Only the cap on a block's bytes, in `G7-full-blocks` |
| 46 | No traffic delays a batch beyond 2 blocks, suspends a signer or unseats the leader | G7 | `G7-full-blocks`, with a filler of random data. Not with readers, or an overloaded gateway. |
| 47 | No restart replaces a final block, whatever one replica's disk holds | G8 | `ledger-durability`, `ledger-replicas`, `ledger-failover` |
| 48 | `included`, `paid`, `final`, `refused` and `unknown` are true at the block that the line names; only a fork moves a stage back | api.md | `submission-stages`, on every line that the Go client reads. No run produced `refused` or `unknown`. |
| 49 | `mempool` means that the ledger has admitted the transaction | api.md | `submission-stages` asks the ledger about a sample. Forks and lost replicas are excused. |
| 50 | A call executes once if it succeeds and never if it fails, whichever gateways fail | api.md, go-client.md | `client-outcomes` |
| 51 | A gateway's directory needs no backup | gateway.md | Empty, old and corrupt directories; every check of a node's responses |
| 52 | A queue of withdrawals leaves slots for deposits, and no more than stated | settlement.md | `deposit-slots`, `payout-latency` |
| 53 | Every node changes its rules at the voted block | signers.md | `rules-upgrade`, `P5-state-hashes`. All nodes run the new binary. |

The checker used to select its checks by the genesis, so a network that had upgraded from version 1 skipped 9 of 26 for good. Asking the nodes for
the version would let a wrong node switch checks off. So it counts the votes on the ledger, and applies each check from its activation.
Tests corrupt a real record of an upgrade from version 1 to 3 in 21 ways.

The other latency checks excuse a signer that lags, which is exactly how an overload would show. `G7-full-blocks` therefore excuses only
forks and processes that refuse connections.

### Runs

Each run has 10 signers, three replicas and three gateways, starts under version 2, and upgrades before 5,000 withdrawals and a filler arrive together.
On one shared machine, blocks take 1 s and there are 150 traders. On separate machines, blocks take 3 s, 8% are forks, and there are 500 traders.
Signers there have one core; they and the replicas have 100 Mbit/s links with round trips of 80 ms. The gateways and the recorder follow the replicas directly.

| Second | Event on separate machines |
|---|---|
| 25 | Every process is killed, and its data is copied |
| 50, 95, 240 | A filler runs for 20, 30 and 15 s. Version 3 activates at about 75, and the withdrawals follow. A gateway is killed at 105. |
| 140, 165, 280 | The price falls by 95%; three signers are paused for 22 s; a signer leaves |
| 195, 225 | The leader, a gateway and two signers return with empty disks; then the same with the copies of second 25 |
| 255 | The leader returns with its old copy and no watermark |
| 265, 305, 350 | Every file is corrupted on a gateway and two signers; then on the leader; then only in the leader's subdirectories (not in run 26) |
| 320 to 370 | No signer has a peer; two gateways are paused; half of the signers cannot reach the ledger |
| Afterwards | The power losses below |

| Run | Machines | Commit | Confirmed requests | Payouts | Full blocks | Latency p50, max | Result |
|---|---|---|---|---|---|---|---|
| 24 | 1 | fcb4ccc | | | | | Failed: fault 9 |
| 25 | 1 | With the fix of fault 9 | 18,389 | 12,900 | 15 | 2, 16 | Failed: fault 10; checker error D |
| 26 | 17 | fcb4ccc | 56,609 | 28,322 | 18 | 1, 12 | Failed: faults 9, 11 and 12; checker errors E and F. Fault 10 was not told apart from E. |
| 27 | 1 | 5c13061 | | | | | No verdict: the machine's disk was full |
| 28 | 17 | 5c13061 | 61,110 | 30,148 | 22 | 1, 12 | Checker error G; the other 30 checks pass, and all 31 with the corrected checker |
| 29 | 1 | ae402fc | 18,230 | 12,894 | 14 | 2, 16 | Pass: run 25 after the fixes. No line calls an included transaction `queued`, so the stricter stage check of run 25 would pass too. |
| 30 | 17 | 7b06053 | 40,820 | 21,967 | 22 | 1, 12 | Failed: faults 13 and 14. The other 29 checks pass. |
| 31 | 17 | 3544bd8 | 60,773 | 29,949 | 22 | 1, 12 | Failed: checker error H. The other 30 checks pass. It had the fixes of faults 13 and 14, and no power losses. |
| 32 | 17 | 7a1e525 | 44,511 | 23,526 | 22 | 1, 12 | Pass, all 31 checks. One signer's machine was lost for good, unplanned, during the power losses. |

The longest latencies on separate machines are of the order of the burst, which needs over ten blocks.

| # | Fault | How it showed | Fix |
|---|---|---|---|
| 9 | A gateway with a damaged `gateway.key` never started again | The process exited | It renames the file and creates another key |
| 10 | During a fork, a line moved a transaction back to `queued` and named a block whose chain held it. The line had the node's head, but the waits receive each block later. The client also judges refusals by that height. | 1,676 lines of run 25 | A line names the block from which its stages were read |
| 11 | The copy of the chain for a replica with an old disk bypassed the send window. It delayed pings by over 3 s and unseated the leader, while only two replicas could vote. | No check failed, because the blocks were not full and the gaps were short. The logs of run 26 had two elections without a fault, both during a copy. | The copy is scheduled like a mirror's blocks. Scheduling it always would have deadlocked a recovery, in which no replica answers pings until it has the copy. Run 28 had no such election in five copies, but it also has the link's pacing, so this is not the gain of the fix alone. |
| 12 | `bench filler` exited if its first replica was catching up | The third filler of run 26 never started | It fails over |
| 13 | A restarted signer timed its mempool check, at 40% of the interval, from when it learned the ledger's height. That block was already about 1.3 s old. | `posted-signatures`: after all signers had restarted without peers, 4 of the 9 posts missed block 108, so 116 payouts took 3 blocks | A syncing node checks after at most 10% of the interval. That can cost one unnecessary post after a restart. |
| 14 | After a failover, nodes, mirrors and the recorder downloaded their last two or three blocks again, and those were full | `ledger-failover`: 7.6 s against 6 s. The election took 2.6 s. The recorder then received blocks 82 to 84 again, at 4.8, 5.4 and 6.5 s. Signers had block 85 after 5.2 s, and no gateway within 6 s. | A stream resumes after the hash of the client's head. Run 31 took 5.2 s, and its gateways 5.6 to 6.0 s. Run 32 took at most 3.1 s, but its election under the filler took only 1.6 s and no large block followed. |

A fourth model found the causes of faults 13 and 14, and wrote their fixes. It rejected measuring the failover by the replicas' statuses, which would have
passed run 30 at 2.6 s and hidden the gateways' delay. The recorder now resumes as a node does, and the limit is the same. A model that did not write that change accepted it.
So the recorder's gain includes its own change, and only the gateways' figures show the product's alone.

Errors of the checker and its scripts:

- (D) It allowed free slots only after four busy blocks, as the manual said. After a stall, the blocks that outstanding batches will fill count too. The manual now says so.
- (E) It took `queued` for a denial of inclusion. A gateway that has just started reports that stage for a transaction in an earlier block, until the ledger answers, and
  the API promises no more. The check now counts such lines (917 in run 28), and still fails on one that revokes an inclusion, as in fault 10.
- (F) `restore` did not sync its copy, so a later power loss emptied one replica's files, including its key. That replica was started empty by hand.
- (G) It took two nodes' own delivery delays in `/v1/queue` for a disagreement, in 2 of 19,287 comparisons.
- (H) `G7-full-blocks` blamed a full block for the election that followed the scheduled kill of the leader. It excused an election only after a refused connection,
  and the recorder has neither a response nor a refusal from the 2.3 s for which that replica was down. A replica now reports its start time, and the check
  also counts a change of it as a stop, at that replica's last earlier response. Excusing silence would have been simpler, but an overloaded leader is silent too.
  Tests show that an election still fails the check after silence without a restart, with an unrelated restart, and with a restart after more than 15 s of silence.
  Run 31 cannot be checked again, because its record has no start times.

### Power loss

Unsynced writes are dropped, under the traders' load. A reboot also clears the watermark. The processes start again within about 3 s, and no operator acts.
The figures are the longest time between two blocks, which is normally 3 s.

| Power loss of | Watermark kept | Watermark cleared |
|---|---|---|
| A follower | Under 4 s | Under 4 s |
| The leader | 4.9 s | Under 4 s |
| All replicas | 6.2 s | 7.5 s, together with every signer and gateway |

These are from run 28. Run 26 had 4.9 s for the leader with its watermark, and 8.2 s for a reboot of all replicas. Run 30 had under 4 s for a reboot of the leader,
6.3 s for all replicas, and 6.0 s for a reboot of everything. Run 32 had 5.0 s for the leader, 7.0 s for all replicas, and 5.2 s for a reboot of everything. No run lost a published block.

### What remains

- A failover under a filler can have less than 1 s of margin on 100 Mbit/s links.
- A replica whose files are corrupt exits, and an operator must empty its directory as the runbook says. It did so in every such trial.
- Only the logs show an election that has no cause while blocks are not full. The record cannot tell it from a pause or a partition.
- While a filler ran after a chain copy in run 28, gateways that followed 100 Mbit/s replicas directly reported delivery delays of 4 s.

## After the changes to admission, streams and replication

A fifth model, which had written none of the product or of the tool, repeated the check. It changed no check.

The schedule for separate machines was written again from the events of run 32. It adds a recovery of the price at second 215, and a second fall
at 326, while no signer has a peer. The withdrawals follow block 32, just as the second filler starts. Signers now have two processors instead of one.

| Run | Machines | Commit | Confirmed requests | Payouts | Full blocks | Latency p50, max | Result |
|---|---|---|---|---|---|---|---|
| 33 | 1 | d1cd6ae | 18,291 | 12,905 | 14 | 2, 15 | Run 29 again. Failed: one block in `payout-latency`, described below. The other 30 checks pass. |
| 34 | 1 | 847faa1 | 10,853 | 9,703 | 24 | 2, 10 | Pass, all 31 checks. A rehearsal of the new schedule on loopback, with 3 s blocks and 150 traders. A mistake in it stopped every process for 3 minutes. |
| 35 | 17 | 577956f | 42,791 | 23,904 | 24 | 1, 11 | Pass, all 31 checks. Failover took at most 3.5 s, and every election followed a fault. |
| 36 | 17 | 577956f | 9,423 | 8,339 | 12 | 4, 8 | Two minutes with four forks under a filler, and no other fault. Failed: one block each in `payout-latency` and `ledger-failover`, described below. 24 checks pass, and 5 were not exercised. |
| 37 | 17 | 56ca5a8 | 38,426 | 22,210 | 22 | 1, 12 | Pass, all 31 checks: run 35 again, after further changes to the product. Failover took at most 3.1 s, and every election followed a fault. |

In run 35 the schedule edited `node.toml` without syncing it, so a power loss emptied that file on every signer. They stayed down for 22 s until it was written again,
and that power loss was then repeated. The longest time between two blocks was under 4 s for a follower's power loss, 4.4 s for the leader's, 7.0 s for all replicas', and 5.8 s for a reboot of everything.
Run 37 had under 4 s, 4.2 s, 5.6 s and 7.4 s.

### A fork of full blocks can cost another block

In run 33, a fork of depth 2 published 10.5 MB at once. The signers had applied it 0.9 to 1.0 s after its tip's timestamp, so block 49, which
followed after 1 s, paid nothing. Block 50 paid, which is within G7's two blocks. The first guess was the new pacing of Raft, whose floor matched
the 380 ms of the commit. That guess was mostly wrong. The first minute of the same run was repeated once for each of these builds, with two threads for each process
and a load average of 35 on 32 cores:

| Build | Fork committed | 8th of 10 signers has signed |
|---|---|---|
| ca496ee, before that pacing | 367 ms | 975 ms |
| d1cd6ae with ten times the pacer's floor | 365 ms | 964 ms |
| d1cd6ae | 493 ms | 1,048 ms |

So no version has a margin for this fork at 1 s blocks. `run-local` can fail there again.

The whole schedule has no fork that replaces two full blocks, so run 36 tested that case with 3 s blocks on 100 Mbit/s links:

| Full block | Count | Published by the leader | 8th of 10 signers has signed |
|---|---|---|---|
| No fork | 10 | 0.5 to 0.9 s | 1.2 to 1.6 s |
| Fork of depth 1 | 2 | 0.9 and 1.1 s | 2.0 and 2.5 s |
| Fork of depth 2 | 2 | 1.6 and 1.8 s | 3.2 and 3.4 s |

So it also costs a block with the defaults: block 34 paid 80 payouts and left 2,019. The recorder downloads whole blocks, and received that fork's tip 6.8 s after the block before it,
against the limit of 6 s. There was no election, and G7 held. **This is not fixed.** P2 claimed that a fork costs only the blocks that it drops, and now names this block too.
A replacement block consists mostly of its orphan's transactions, so sending only the difference should fit the interval. That was not built.

The check means to excuse a signer that reaches a block after three quarters of its interval. It did not in run 33, because it times the interval by the recorder's own
downloads, and the recorder had block 49 about 570 ms late. That errs only towards failing, and using the blocks' timestamps would excuse more, so it was left.

## Review of changed fault tests

| Commit | Change | As strict as before? |
|---|---|---|
| 4210f54 | With more nodes than cores, a busy block gets 5 µs for each event and node, up to 3 s | **At the default 3 s, yes:** the code cannot extend anything. **At shorter intervals, no:** it is a change of timing after a failure. It is acceptable because no promise covers 200 ms blocks, the time depends on the block and never on the nodes, and the report counts extended blocks. The failing case, `refund-storm` with 30 nodes on 2 cores, was repeated at 3 s: 20,000 refunds in 40 blocks, none extended. A `slow` node's delay is not extended, so such a block also lets laggards catch up. Quote latency only from runs with `extended_block_count` 0. |
| 4210f54 | `crash-recovery` slows returning nodes by 1.5 blocks instead of 15; `faulty-signers` wipes a group instead of one node | Stricter. The nodes must still be seen syncing, with less slack. The group has 4 more blocks to recover, but is slowed for 8, and new expectations require that each fault reached the nodes. |
| d0948d8 | The simulation does not require progress from a repaired slow node until its current block's delay ends | Yes. The old checker was wrong: the simulator itself still withheld the block. On seeds 1 to 100 both versions require the same 5,611 batches in the next block and 702 after an outage, and all 8 planted bugs are still found. |
| a758ba5 | A partition is an outage although one node reaches both sides | No, for that topology, and rightly: signatures are not relayed, so only a draw of that node as collector pays. Other partitions are judged as before. |
| 5e48d16 | The sell-off lasts 83 blocks instead of 75 | Looser by 8 blocks for the last eviction, stricter by a new bound of 53 blocks for half of them. No promise names that time, and the 40 blocks for each refund are unchanged. |
| 32f692d, 4256dcc, 2946bc1, 72eefeb | Reporting, the snapshot API, and the size of `scenario verify` | No expectation changed. `verify` runs fewer than 100 nodes on fewer than 10 cores. |
| 904923d | `signer-rotation-consecutive` expects at least 3 rotations instead of 6; new scenario `signer-rotation-after-failure` | The count is looser because the rules changed: a new set now confirms a rotation first, so there is at most one in two blocks. The other expectations are unchanged, and the new scenario is additional. |
| c301f27, d9516b2 | The simulation and one planted bug follow a new API | Yes |
| 622ca6a | This check exempts the blocks of fault 6, and credits a replacement block with its published tip | Reviewed by a model that did not write it. Looser by exactly that case, which no node can avoid, and accepted. |
| 171dabd, 7bd8631 | The audit checks served hashes, weights and bonds | Stricter |
| 90d7127 | The latency checks allow the free slots of rules version 3 | Looser, with reason: the allowance is the manual's. But it also applied while a limit refund waited, which must use every slot. Tightened in 3544bd8. |
| 90d7127 | `submission-stages` only counts `queued` or `mempool` for an included transaction; `client-outcomes` recognizes the client's no-op | The first is looser, with reason: the API defines both stages by what the node knows. A revoked inclusion, `unknown` and `refused` still fail. The second matches one exact operation. |
| 7b06053 | `equal-responses` ignores `delivery_late` and its detail | Looser by exactly the text that describes the answering node |
| 2c52ea6, f151f36, 28e6309, b2df257 | The fixes of faults 9 to 12 | Read by a model that did not write them, which found no error. Fault 12 lacked a test and now has one. A chain copy is still unscheduled during an election. |
| 24c06d1 | `G7-full-blocks` counts a change of a replica's start time as a stop (error H) | Accepted by a model that did not write it. It is looser only for a proven restart, which a refused connection already excused. The stop can be dated up to 15 s too early. A crash is no excuse in practice, because the scripts fail on one. Removing the rule, its 15 s bound or its comparison of start times each fails the test. |
| 5605bef | An outcome without an inclusion fails `submission-stages` instead of crashing the recorder | Yes |

## Refusals, and the checks that had been loosened

A model that had loosened none of the checks made these changes.

No run had produced a refusal, so `client-outcomes` could not find CLIENT-9 or RECORD-1. The recorder now tops up a wallet after each refused deposit, and a proxy
delays each gateway's bytes to its first replica by 4.8 s. Built against c6e7c95, without the call of `SettleTransaction`, a run of 30 s with 7 signers and only that fault
failed `client-outcomes`: 6 of 35 refused deposits executed.

| Loosening | Decision |
|---|---|
| `queued` or `mempool` for an included transaction was only counted (90d7127) | Restored, because A7 says that a stage is true at the named block. It then found the third case of WEB-20. One excuse remains: `queued` while a gateway's history lacks the including block (15 lines in one run). That stage says only what the node knows, and A8 requires a line within a second. |
| A replica's or signer's stop excused G7, also one that the overload caused (24c06d1) | Restored, and stricter than at first: no stop within 15 s after a full block is an excuse. So a schedule may no longer kill a process under the filler. |
| The 12 s before a node reported a lost ledger were excused (4770aac) | Restored |
| Operators outside the authority were subtracted from a node's peers (4770aac) | Restored |
| A block that the next sealed batch does not fit is exempt (622ca6a) | Kept. The ledger executes a batch whole, and X15 forbids cutting it again, so no node can fill that block. |
| Free slots for deposits are allowed (90d7127) | Kept. X14 promises those slots and `deposit-slots` requires them, so the two checks could not both pass. |
| `delivery_late` may differ between nodes (7b06053) | Kept. The field measures the answering node, not the block. |

One check became looser. The fix of KNOWN-4 makes each leader wait 10 s before the first block after a reboot of a majority, and a run failed `ledger-failover` with 18.7 s,
because the first leader was killed during its wait. The wait protects final blocks, so it stays. The check allows it once for each reboot that the schedule declares, with at most one lost leader, and keeps its 6 s for the rest. A model that did not write that change found its first form too loose: any restart of a majority counted, and every lost leader.

`run-local` paused three of ten signers as soon as the filler had exited, while blocks were still full, against the manual's own rule. One run failed `G7-full-blocks` for the two blocks after
that pause. The script now waits 8 s.

With 10 signers, 150 traders and 1 s blocks on four shared cores, the extended check also found that a replica with a damaged `faucet.key` never rejoined, and that it lacked
version 4's 100 free slots in a batch for a later block. Two of four complete runs missed one payout block under the filler, when signers received a full block about 1 s or more after its timestamp.

## Streams, the fast profile and geth

A model that had written none of the product or of the tool extended the check. Since the client had moved to trader streams, `submission-stages` had silently become
`untested`. The recorder now decodes the WebSocket frames itself. On geth, `token-logs` ties the derived blocks to the tokens' logs, so the other checks need no second implementation.

| Promises | State |
|---|---|
| P1 to P6, X12, A1, A7, A12, A13, C1, C2, C8, N1 to N4, O10 | Checked on all three networks, except damaged disks and altered snapshots on geth |
| G4, G8, L3, N11, O12, failover, payout latency, reads of pruned blocks | Simulated ledger only |
| G7, X14, the upgrade from rules version 4 | `standard` only. `FILLER_S` turns the filler on in `fast`, which was not tried. |
| New: ladders, deadlines as times, the dead-man switch (X6), grants (X7), the pause after a halt (X8), statements (O11), open orders, `WaitAllFinal` | Checked on all three; key rotation on the simulated ledger |
| X4, X9, X10 (priorities), when a stop triggers, the default feed, G1, G2, G6, listing, closing, substitutes, handovers, changes of replicas, relay fees, refused EVM payments, a killed geth, TypeScript, the page, the CLI, the connector | Not checked |

### Findings

None lost, duplicated or misdirected a coin. All but EVM-20 are fixed, with regression tests.

| Two ordinary events | Result |
|---|---|
| A transaction with a rejected operation, and a fork | `WaitAllFinal` compared only whether anything was rejected. It missed 4 of 6 changed outcomes in one run. Found by reading, then by `early-outcomes`. |
| A dead-man switch, and later orders | Its `order_count` came from the node's current state, so two nodes gave 38 and 32 for one final transaction at one block. |
| A block that misses a batch, and an EVM reorg | Derived headers have no branch, so nodes reported that 0% of the weight signs, and clients refused deposits. |
| A timeout, and a key rotation | `SettleTransaction` through the closed `Trader` waited for 264 s, until its context ended. |
| A timeout, and a failed read | A settled ladder had no quotes. |
| A timeout, and a ladder under rules version 4 | The client asked for a receipt that cannot exist, so 16 calls stayed unconfirmed. |
| An EVM reorg that a node never saw | It can still report a stall (EVM-20). |
| An archiver's start, and a ledger that is down | It exited, and relied on its unit's `Restart=always`. It now waits, and the schedule reboots it again. |

### Runs

Each full run had 10 signers and 3 gateways on three shared cores, with 100 traders, or 60 on geth.

| Network | Seed | Confirmed requests | Payouts | Result |
|---|---|---|---|---|
| `fast` | 555394931 | 29,816 | 13,396 | Findings 1, 2, 4 and 5 |
| `standard` | 1936716355 | 9,877 | 5,783 | Finding 6 |
| geth | 1769418993 | 5,568 | 649 | Finding 3 |
| `fast` | 3438283636 | 31,662 | 13,762 | One block `LATE` in `payout-latency`; the rest passes |
| `standard` | 1583285874 | 11,118 | 7,427 | Pass, with all 38 checks exercised |
| geth | 358898690 | 4,319 | 928 | Pass, after two corrections of the checker below |
| `fast` | 97869143 | 26,780 | 12,416 | Pass, beside the run on geth. Three checks were not exercised. |

The late block was the second after all replicas had been paused for 16 s. One replica delivered the first 350 ms after another, and the recorder's timer was at most 43 ms late.
So the likely cause is the reconnection, which outlasts a 250 ms block, and not the machine's load. The check excuses only the first block, and was left as it is.

### Checks that were wrong

Each was changed after it had failed.

| Check | Change |
|---|---|
| `final-lookups` | It ignores the kind of an operation that is rejected as malformed. On geth, it accepts a 404 that names a block before the inclusion, because a node can ask only its own deriver. |
| `equal-responses` | On geth it ignores the queue's `settlement`, because of EVM-20. |
| `submission-stages` | No mempool probes on geth, where each deriver has its own mempool. |
| `node-progress` | On geth a node is compared with what its own deriver had published 3 s before, and not with its peers. |
| `suspension` | A leaver counts as unseated once the ledger's authority lacks its key, and not from a sampled response. The exit of a small bond raises the collateral only after its rotation. |
| `stall-reports` | The period is 6 s, so 24 blocks in `fast`. |
| `deadlines` | An order expires at the end of its last block if the next height reaches its deadline. |
| `snapshot-sources` | The trial hides the archive, from which its node had loaded a correct snapshot. |

### Review of those changes

A model that wrote neither the checks nor these changes compared each with its promise and the product's code. Three had become weaker than necessary, and one hid a fault.

| Check | Verdict |
|---|---|
| `final-lookups`, the kind | As strict: the status and the reason must still be equal, and a node cannot know the kind of what it does not decode. |
| `final-lookups`, the 404 | It hid a fault. A node that knew that it was stale answered 404, because it took its own deriver for the ledger's confirmation. It now answers 503, as for orders and payouts. The excuse stays, because a node is stale only after 10 s without its endpoint, and the named block is true. |
| `equal-responses` | Weaker, and fixed. EVM-20 changes only `stalled`, the detail and the signers' evidence. `frozen`, the batch's age, the threshold, the stale price, the pause and the closing are compared again. EVM-20 itself stays excused, and is a known issue. |
| `submission-stages` | Weaker, and fixed. The probe asks every deriver, and the check fails if none knows the transaction. |
| `node-progress` | Right for the node, which takes blocks from no other source. A deriver that stays behind fails `ledger-replicas` at the end of the run. No check bounds a deriver's temporary lag. |
| `suspension`, the leaver | As strict: from version 4 on, the check fails for every removed key whose owner has not asked to leave. |
| `suspension`, the limit | Weaker, and fixed. The bound came from the weights in the ledger's authority, so a rotation with too small weights lowered it, and a record with that corruption passed. It now uses the genesis bonds of those who stay, and of leavers whose keys are still seated. |
| `stall-reports` | Unchanged in `standard`, for which O12 promises 2 blocks. In `fast`, signers post only after 3 s, so 2 blocks would report stalls that repair themselves. The runbook now has both numbers. |
| `deadlines` | As strict. It allows only the last block of the height bound, as the rules state. An earlier expiry, a later one and a fill after the deadline still fail. |
| `snapshot-sources` | As strict: the archive was a second, correct source, which the check took for the altered one. It never alters an archived snapshot. |

With the three fixed checks, a run on geth passed (seed 3453566224, 7 signers, 20 traders, 200 s), with 403 mempool probes and one leaver. It preceded the fix of the 404.

## The final code

A model that had written none of the product ran each of these once on 01f4919a, on a shared machine. No deadline was missed, and no check of funds failed.

| Run | Seed | Result |
|---|---|---|
| `run-local standard` | 2029510494 | **Failed** `client-outcomes` and `keys`, with 241 violations. The other 36 checks pass. |
| `run-local fast` | 3119788339 | **Failed** the same two, with 442. 34 pass, and two were not exercised. |
| `run-evm` | 4184979337 | **Failed** `submission-stages`, with 4. The other 31 pass. |
| `scenario verify`, with 100 nodes on 18 cores | 1 | Pass |
| The README's `make devnet` and trader's commands, in a fresh clone | | Pass |
| The changelog's upgrade from 5461ec3 to rules version 5, with 25 signers, 3 replicas and a gateway at 1 s blocks | | Pass. 212 withdrawals, 210 of them by the old CLI, were each paid once, and none failed. The audit found no violation, and every withdrawal outside a fork took 1 block. |

The first two failures are the recorder's: a key rotation had begun to remove the dead-man switch, and it did not list that operation. It now does.
With the operation inserted into the saved requests, the unchanged checker passes both records. A new `fast` run with the same seed passed too.

The third is the product's, and is open (STREAM-6). A reorg included four transactions again, and a bid of each was now evicted, which needs a JSON statement.
The stream first revoked each inclusion with `queued`, which the Go client reports as a stage although the block held the transaction. That breaks A7 briefly. The right outcomes followed.

The same model reviewed a6da7966. The simulation's fee check is looser only for a seat that was healthy when a rotation divided the fees, which the rule allows, so it hides no fault.
A build that paid unhealthy signers during rotations still failed it in 3 of 16 seeds.
