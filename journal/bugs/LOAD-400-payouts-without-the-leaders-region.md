# LOAD-400: payouts took 3 or 4 blocks with the leader's region cut off

**Found** by a model that measured the reference network: 15% of the payouts took 3 or 4 blocks instead of 2. Without region A, round trips alone take 235 of the 500 ms, and 71 of 75 signers are needed.

**Causes**, as seen in the emulated regions. The original run's logs were not examined.

- The first block after the election holds the orders of 1.4 s. It crossed the regions twice as shards, on connections that had never carried a large message.
- Every 10 s, BBR held each connection between two replicas to four packets for over 200 ms.

**Fix.** [Regional shards](../regional-shards.md), and the [restarts of BBR and larger receive buffers](../round-trip-probes.md), which have the tests.

`kaldera bench traders --regions --profile fast --signers 100 --fault cut-region` ran for 17 s, with a filler of 600 kB a second and the limits and delays of
[regional-shards.md](../regional-shards.md#measurements), in alternating runs on a quiet 32-core machine.

| | Before | After |
|---|---|---|
| The first large block's batch, ms | 569, 995, 827 | 409, 516, 488 |
| All batches, median and p90 | 363, 357, 355; 442, 433, 385 | 330, 330, 329; 338, 344, 340 |
| Payouts in 3 blocks, of about 440 | 21, 61, 13 | 0, 13, 0 |

**Open.** That first block can still miss, and with fewer than 8 signers at a replica it has no regional shards: four signers took up to 6 blocks for it.
The row's other cases, a filler on three cores and the makers' traffic, were not run again.
