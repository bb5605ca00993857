# Four regions on one machine

**Problem.** On loopback, 250 ms blocks looked easy. The targets depend on round trips, and each run on separate machines costs hundreds of core-hours.

| Option | Verdict |
|---|---|
| `tc netem` | The test machines' kernel lacks it. |
| Delaying TCP proxies | Not built. Peers dial the endpoints on the chain, Raft also uses UDP, and a proxy hides TCP's own round trips. |
| A namespace for each process | Not built. Traffic within a region would pass the emulator too. |
| **A namespace and a TUN device for each region** | Chosen. The benchmark delays the packets between them. Bandwidth is not limited. |

## Results

A quiet machine with 32 cores and its data in memory, so no disk and no link is a limit. "Old" is 5461ec3 with only the emulator added, at `--block-interval 250ms`. It has no
preferred leader, which probably explains its spread. Each row has three alternating runs of 20 s, with 100 signers, five replicas, eight gateways and 3,000 calls a second. No call failed.

| | Order p99, worst region, ms | Withdrawal p99, worst region, ms | Payouts in 1 block | Median block to batch, ms |
|---|---|---|---|---|
| Old | 870, 990, 1,200 | 1,690, 1,580, 2,020 | 78%, 0%, 0% | 219, 273, 359 |
| New (bb6e7371) | 440, 430, 440 | 680, 680, 680 | 100% each | 104, 104, 103 |

The changes were not separated in these runs; [ledger-fast-blocks.md](ledger-fast-blocks.md) and [fast-signers.md](fast-signers.md) have what is known of each.
[Performance](../docs/performance.md#the-fast-profile) has the higher loads and the faults.

The `standard` profile lost nothing. With `--traders 10000 --rate 3000 --signers 25 --gateway-count 3 --duration 18s` on loopback, the p99 in seconds was:

| | Order | Cancel | Withdrawal |
|---|---|---|---|
| Old | 3.52, 3.46, 3.45 | 8.01, 7.85, 8.12 | 6.23, 6.13, 6.12 |
| New (e759a391) | 3.14, 3.12, 3.13 | 3.10, 3.10, 3.10 | 6.05, 6.05, 6.08 |

## What failed

- `--fault crash` with 100,000 traders, `--idle-accounts 2000000` and `--idle-orders 800000` was still building its state after 220 s, and was stopped. We suspected a hang, or a rate limit
  outside loopback. Without regions it finishes in 143 s, so it is slow on loopback too; the cause is unknown. The crash has therefore run with regions or with the large state, never with both.
  Both runs had `--rate 12000 --maker-rate 88000 --traders-per-connection 10 --duration 36s`.
- With region A cut off, payouts took up to 4 blocks. The remaining regions hold 75% of the weight, so nearly every signer is needed, across the 220 ms round trip.
  The cut was the only fault in which signing during the commit computes to a gain, of 85 ms.

## Left for separate machines

Do the targets hold with 1 Gbit/s links, real disks, four cores for each signer, 100,000 connections and the full state? One machine has neither the memory for 100 such states nor the cores for the peak.
[time-breakdown.md](time-breakdown.md) has the answer.
