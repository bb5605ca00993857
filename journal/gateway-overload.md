# Overload of a gateway

**Problem.** At three times its capacity a gateway must keep 90% of its throughput, serve cancels and withdrawals, refuse within a second, and recover in two blocks.
A signer must keep signing on time under any load. All figures are single runs.

## The signal

A busy Go process keeps its backlog in the kernel's list of ready sockets, where no timer or queue length shows it. The node therefore sends a byte through a pipe and
times its arrival. That is the delay of every request and of every peer's signature.

## Options, in the order tried

The first two ran on one core of a shared machine (load average 60 to 80) with
`kaldera bench traders --traders 2000 --rate 1000 --burst-rate 3750 --burst-at 9s --burst-duration 15s --duration 36s --timeout 20s`.

| Rule | Calls that timed out | Order p99 | Cancel p99 | Recovery |
|---|---|---|---|---|
| Refuse orders from a delay of 0.4 s | 590, of them 156 cancels | 16.6 s | 14.7 s | None within the run |
| Also a fixed 1,250 submissions a second for each core, refusing at the preflight, and no charge for repeated transactions | 0 | 5.5 s | 4.9 s | 1 block |

The delay alone acts too late: about half of an order's cost is due at the next block. Late updates made clients repeat their requests, and the repeats used up their rate limits.
On two cores, a generator that never backs off offered 7,500 a second to the fixed rule, which served 2,620, refused the rest with a p99 of 0.68 s, and kept the order p99 at 3.9 s.

We took that for solved. On two-core virtual machines it collapsed for minutes. A call costs 1.1 ms there instead of 0.43, half of it in the kernel and the network tunnel, so the fixed rate was
above the capacity. The next runs had two such gateways and 8,000 traders at 2,000 calls a second, with a burst. They show one of three generators.

| Rule | Burst | Calls that timed out | Cancel p99 | Refusal p99 | Recovery |
|---|---|---|---|---|---|
| A rate that adapts to the delay, and `Retry-After` of 3 to 6 s | 12,000 for 24 s | 73 of 118,000, after 20 s | 12.0 s | 6.2 s | 2 to 3 blocks |
| Also clients that stay on their gateway, and eviction of the longest idle connection | 9,000 for 39 s | 0 of 139,000, after 30 s | 12.3 s | 6.4 s | 2 blocks |
