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
