# Measurements of earlier releases

Each section measures code that has since changed. [Performance](../docs/performance.md) has the reference network.

## Gateways over HTTP, at c6e7c95

Each run lasted 39 s, with 4,000 traders for each gateway and at most 40,000. The first three had 20 signers on 1 Gbit/s links.

| Gateways | Calls completed a second | Refused | Order p99, s |
|---|---|---|---|
| 1 | 2,059 | None | 3.6 |
| 3 | 5,984 | 1.1% | 4.9 |
| 10 | 17,574 | 2.7% | 6.2 |
| 30 | 22,266, in blocks of 3.1 MB | None | 5.0 |

Signatures and system calls take 65 µs a call, which would allow a two-core gateway 31,000 calls a second. Its process takes 317 µs,
**a fifth of that efficiency**, and the network tunnel adds about 190 µs. At 25,000 transactions a second, the ledger's leader uses 1.2 to
1.4 cores and receives 32 Mbit/s, so the block cap limits it first.

One gateway held 15,250 open pages in 1,428 MiB, with small blocks. The machines allowed no more file descriptors, so **25,000 is not
measured**. By extrapolation, 25,000 need 2.2 to 3.1 GiB.

Two gateways in one region serve 4,250 calls a second without an error, and complete about 4,950 at their peak.
In three runs they got 12,750 a second for a minute:

| Measure | Result | Target |
|---|---|---|
| Throughput | 4,220 to 4,330 a second, which is **87% of the peak** | 90% |
| Cancels and withdrawals | All succeed | All succeed |
| Time to refuse an order | p99 0.75 to 0.95 s; **the slowest 2.7 s** | 1 s |
| Normal service again | No call fails after the second block | 2 blocks |

## One node on two cores

Three alternating runs of `scripts/bench-node`, with a million traders and 30,000 operations a block. They were not repeated after release 4d932fe.

| Measure | 4d932fe | 979d1d4 | Target |
|---|---|---|---|
| CPU a block, ms | 225 to 228 | 847 to 947 | Half |
| Read p99 at 5,000 a second, ms | 6.2 to 9.5 | 16 to 29 | 10 |
| Memory, MiB | 951 to 979 | 756 to 823 | |
| History rebuild of 10,000 small blocks, s | 3.5 to 4.3 | 25 to 28 | A quarter |

Only reads of balances and open orders proceed while a block is applied.

## Receipts and signed deadlines

Three alternating runs of each commit on one 32-core machine, with
`kaldera bench traders --traders 10000 --rate 3000 --signers 25 --gateway-count 3 --duration 30s --timeout 60s`. None of the 91,352 calls of a run failed.
The calls return at inclusion, and a withdrawal at its payment. Waiting for a deposit's [receipt](../docs/receipts.md) takes one block more than its finality.

| Measure | 5a37083 | 5461ec3 |
|---|---|---|
| Order p99, s | 3.27 to 3.31 | 3.43 to 3.58 |
| Cancel p99, s | 3.27 to 3.29 | 7.78 to 7.90 |
| Withdrawal p99, s | 6.10 to 6.11 | 6.11 to 6.24 |
| HTTP requests a call | 1.14 | 1.18 |
| CPU of all processes, s | 252 to 266 | 244 to 289 |

## Cost of the fixes

This section compares release 5461ec3 with c6e7c95, in three alternating runs of each commit on one 32-core machine. The table is from
`kaldera bench traders --traders 40000 --rate 3000 --duration 40s`, in which none of 122,001 calls failed.

| Measure | c75708c | c6e7c95 |
|---|---|---|
| Order p99, s | 3.39 to 3.42 | 3.37 to 3.49 |
| Withdrawal p99, s | 6.09 to 6.13 | 6.07 to 6.17 |
| Cancel p99, s | 7.61 to 7.68 | 3.38 to 3.49 |
| HTTP requests a call | 1.30 | 1.13 |
| CPU of all processes, s | 443 to 460 | 397 to 477 |

About 2% of the cancels are rejected because their order has closed, and that release reports a rejection only once it is final. The median cancel takes 1.9 to 2.0 s in both.

[Replay](../docs/performance.md#replay) of `large` reaches 1,196,000 to 1,263,000 operations a second at 0ec5444, and 1,177,000 to 1,218,000 at c6e7c95.
The [slowest block](../docs/performance.md#the-most-expensive-blocks) with a full eviction takes 1.07 to 1.78 s on two of those cores at 3f0939b, and 1.12 to 1.57 s at c6e7c95.
With a full mempool, the ledger produces a block in 185 to 197 ms at 6de6957, and in 142 to 158 ms at c6e7c95 (`go test ./internal/ledgersim -run '^$' -bench Mempool/full_mempool -benchtime 10x`).

The same comparison for `kaldera bench traders --rate 0 --deposit-rate 0 --withdrawal-rate 0 --withdraw-all --block-interval 1s --duration 20s`,
in which 40,000 traders withdraw and no call failed:

| Measure | 758c14a | c6e7c95 |
|---|---|---|
| Blocks until the last payment | 84 to 85 | 81 to 82 |
| HTTP requests a withdrawal | 3.56 | 2.50 to 2.52 |
| CPU of all processes, s | 545 to 559 | 458 to 605 |

The blocks are the [slots for deposits](../docs/settlement.md#slots-for-deposits), and the request is the second node's confirmation.

## Mixed releases on the reference network

While polling clients of 4d932fe sent 3,000 calls a second to the signers beside 5,000 through gateways, no call failed, and p99 was 4.1 s for an order and 6.8 s for a withdrawal.
With 25 signers of 4d932fe, 15 blocks of 9,000 operations each paid in 1 block. A call took 0.88 HTTP requests in the 5-minute run of c6e7c95.

## 5461ec3 against df91b7d8

Both ran alternately, three times, on a machine with 32 cores that ran nothing else. [Performance](../docs/performance.md#against-release-040) has the p99 values.
In `standard`, the slowest cancel fell from about 10 s to 3.4 s, but the slowest order rose from 3.9 to 4.6 s to 5.6 to 5.8 s. That was not investigated.
An earlier series of five replays at 2f42a52a had medians of 968,000 and 908,000 operations a second for `large`, and 766,000 and 681,000 for `deep`.
So replay is probably 4 to 11% slower than in 5461ec3, although the ranges overlap. Against be2e2760, before the venue's features, [simultaneous runs](prefetch-queue.md) show no loss.

## The standard profile on separate machines, at c6e7c95

These runs were not repeated on later code. **Bold** marks a missed target.

### The reference network

100 two-core signers and three 8-core ledger replicas run on separate machines with 100 Mbit/s links. Three regions hold 36, 35 and
29 signers, with round trips of 80, 150 and 220 ms. Each region has one replica and one mirror. Ten two-core gateways follow the
mirrors, and both have 1 Gbit/s links. The links are software tunnels that use the machines' own cores, with an MTU of 60,000 bytes.
Each row below is one run; [the journal](full-load.md) has their commits and the runs that failed.

```sh
kaldera bench traders-trace --traders 40000 --signers 100 > traders.jsonl
kaldera scenario prepare traders.jsonl --dir net --hosts HOSTS --ledger URLS --mirrors NEAREST_URLS
kaldera scenario node --dir net/nodes/INDEX    # faults come from its faults.json
kaldera bench traders --gateways URLS --ledger MIRROR --rate 10000 --duration 5m --shards 6 --shard INDEX --start TIME
kaldera bench filler --ledger URLS             # needs filler_accounts in the trace's genesis
curl URL/v1/timings                            # the stages of each block
```

### What a trader sees

Seconds from the call until the trader learns of the inclusion, or for a withdrawal of its payment. The block interval alone makes the
worst case 3 s for an order and 6 s for a withdrawal. [The benchmark](../docs/trader-benchmark.md) checks every outcome against the final chain.

| Load | Failed calls | Order p99 | Withdrawal | Target |
|---|---|---|---|---|
| Light | None | 3.6 | p99 6.4 | 3.8 and 6.8 |
| 40,000 traders send 10,000 operations a second for 5 minutes | None of 3,015,709 | 4.1 | p99 6.8 | 5.5 and 8.5 |
| Light, while a filler fills every block | None | 5.6 | p99 8.6 | |
| 5,000 a second, and a gateway is killed | None | 3.8 | Slowest 7.0 | Slowest 13 |
| 5,000 a second, and the ledger's leader is killed | None | 7.0 | Slowest 11.0 | Slowest 13 |
| 5,000 a second, and the leader's region is cut off with three gateways | None | 5.9 | Slowest 10.6 | Slowest 13 |
| The same at 10,000 a second | 77 of 1,416,115 refused | 5.5 | Slowest 10.7 | |
| 10,000 a second with `split` forks | 444 of 452,581 refused | 5.3 | Slowest 10.0 | |

| 40,000 traders withdraw within a minute through six gateways | Result | Target |
|---|---|---|
| With no other load, on one machine with four signers | No failed call, 82 blocks, each told within 0.44 s | No error, 82 blocks, 1.5 s |
| The same on the reference network, but **only 33,334 traders**, because a generator was lost | No failed call, 68 blocks, each told within 0.66 s, 2.4 requests a call | No error, 1.5 s, 10 requests |
| During 20,000 refunds, with every trader's page open | No failed call, read or stream; refunds in 40 blocks; cancel p99 3.7 s | No error, 40 blocks, 5 s |

### Payouts under load

| Load and fault | Blocks of load | Slowest payout, blocks | Target |
|---|---|---|---|
| 30,000 operations a block | 100 | 1 | 1 |
| Every block at the cap with orders (3.2 MB, since an operation counts as 48 bytes) | 46 | 1 | 1 |
| Filler, incompressible or of orders, from one account or from 100,000 | 44 or 45 each | 1, with no suspension or election | 2 |
| 30,000 operations while 29 signers withhold shards, then send false ones, then die | 40 each | 1 | 2, then 1 |
| 30,000 operations, and the smallest region is cut off with the leader | 41 after the cut | 1, and the next block came after 3.6 s | 2, then 1; 6 s |
| 30,000 operations and 20,000 refunds | 44 | 40 | 40 |
| 30,000 operations, and 50 strangers download the chain from the replicas | 48 | 1 | 1 |
| Peer links are down for 20 blocks of filler | 47 | 19, and 1 again 6 blocks after they return | 1 within 20 |
| 30,000 operations while 35 signers run for 2% of each second | 46 | 2 | |
| 25 signers whose bonds differ 80-fold, 1% packet loss and filler | 21 | 1 | |
| 25 signers and filler with an MTU of 1,500 bytes | 44 | 1 | |
| 30,000 operations with `split` forks up to 2 deep | 15 | 3 | 3 |

Under three of those fillers, 20 traders kept at most 1 COIN on the ledger. Each of their cancels, withdrawals and deposits was included within
2 blocks. During the outage of the peers and the 10 blocks after it, no node downloaded over 1.4 times the blocks' bytes; the target is 2.5.

A fork that replaces two full blocks sends three at once. With ten signers that took 3.2 to 3.4 s, so its payouts took one more block.

#### The critical path of a full block

Median milliseconds for 4.09 MB of incompressible filler, with the leader in the largest region. The interval allows 3,000.

| Stage | Measured | Computed limit |
|---|---|---|
| Select and build the block | 13 | |
| Commit | 517 | 407 for one copy and a round trip |
| First shard at the 71st signer | 147 | 40 for the news of the commit to reach a follower |
| Last needed shard at the 71st signer | 530 | 490 |
| Rebuild and verify | 29 | 11 to 20 in a benchmark |
| Apply and sign | 4, or about 75 for a block of orders | |
| Collect the signatures and submit the batch | 55 | 40 for one trip to the leader |
| Total | 1,295 | About 1,000 |
| Total with the leader in the most distant region | 1,469 | About 1,200 |

Orders compress, so a block at the cap with orders takes 904 ms. These runs raised `--block-bytes-max`, each for about 20 blocks of filler:

| Links | Every payout takes 1 block | Some take 2 |
|---|---|---|
| 100 Mbit/s | 4 MiB | 6 MiB; most at 8 MiB |
| 1 Gbit/s | 12 MiB | 18 to 22 MiB |

### Payouts under faults

These are the built-in scenarios at ordinary load, played with `kaldera scenario play`. Thirteen networks shared the machines.

| Fault | Slowest payout, blocks | Target |
|---|---|---|
| 30 or 36 nodes, or 8 of 25, need 1.5 intervals a block | 3 | 4 |
| 30 need 3 intervals | 8 | 10 |
| 30 need 10 intervals | 29 | 32 |
| 30 restart while slow | 6 | 10 |
| Healthy nodes leave while 29 lag | 1 | 1 |
| Peer links are split or all down, or a joiner has no peers | 2 | 2 |
| Nodes reach the ledger only through their peers | 1 | 2 |
| Nodes see different tips of forks up to 2 deep | 3 | 3 |
| 20,000 refunds while 30 nodes become slow | 41, which the audit reports as a miss of P2 | 42 |
| The same once they are suspended | 40 | 40 |

### Interfaces

On a busy 32-core machine, with a million traders unless stated. `scripts/bench-api`, `scripts/bench-proofs` and
`npm --prefix web run bench` set up the networks. The rows with an asterisk were measured at release 4d932fe.

| Request | Time |
|---|---|
| 24 common routes and proofs, median | 0.8 to 4.8 ms |
| Routes for controls, reserves and statements, median* | At most 5.6 ms |
| Reading and offline commands* | 26 to 203 ms |
| Sending commands, until included* | 0.6 to 3.9 s |
| `balance --verify`, mostly loading the genesis | 2.0 to 2.2 s |
| Decoding that genesis in TypeScript, once | 5.3 to 7.1 s, or about 11 s if it has a 16-digit integer |
| A trader's empty node becomes live | 10 s |
| Page with 600 open orders on a devnet: first load | 368 to 592 ms |
| The same: from a block's message to the last change | 19 to 54 ms |
| Audit of a day at Kaldera's load, two cores* | 11.0 to 12.4 s |
| Resuming it for the last hour* | 0.63 to 0.75 s |

`npm --prefix web run bench -- trader` makes six calls of each kind on a loopback devnet. The client and the page each ran once.

| Call | Median, s | Slowest, s | HTTP requests |
|---|---|---|---|
| TypeScript order, until included | 1.8 | 2.8 | 2 |
| TypeScript withdrawal, until its payment is final | 11.2 | 12.1 | 12 |
| Page order, until included | 1.8 | 2.8 | 2 |
| Page withdrawal, until paid | 4.8 | 5.8 | 3 |
