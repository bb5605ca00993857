# Profiles

## Problem

Every period was a number of 3-second blocks. At 250 ms, seven days of unbonding lasted 14 hours, the price could fall 30% in 2.5 s, heartbeats and
checkpoints cost twelve times as much in a second, and a lost region suspended six signers.

## Where the interval lives

| Option | Why not |
|---|---|
| Periods in ledger time | A halt or a wrong clock would use up notice and unbonding. |
| The interval of each header | It is the pace of a run. Tests shorten it to pass through the same block counts sooner, and a producer could shorten every period with it. |
| Any interval in the genesis | Caps on bytes and operations do not follow from an interval, and nobody would test the other values. |

So a genesis names the interval of one of two profiles, and `Profile.CountBlocks` converts a duration. The ledger's block 0 has the same interval in its header, so its hash
commits to it. The standard value is never encoded: old genesis hashes, network ids and manifests' checksums stay.

A genesis may go down to the block counts that are the minimums in `standard`, because test traces need them. `genesis assemble` and votes keep the minimum durations.

## What multiplying by twelve got wrong

My first plan was to scale each constant. Four rules had no constant to scale, because they meant 3 s by "one block". I found them by reading, not in a run.

- **Shortfall.** Any missed block counted. Without one region every batch can take two blocks, so a shortfall would never end, and the first partial set of posts would
  suspend the distant signers. It now ends when a batch executes within 2 s, and suspends after 6 s (`TestBatchesThatEachMissAFewBlocksSuspendNobody`).
  The cost is that a threshold which is steadily less than 2 s late is never suspended.
- **Lag.** An election needs a threshold that lags no more than the present one. In 250 ms units distance is lag, so a leave or a return could wait for ever.
  Lags are compared in units of 3 s (`TestLagWithinARoundTripBlocksNoLeave`).
- **Confirmations and price steps** made every node send a heartbeat in each block. They are now at least 3 s apart.
- **Forced batches.** One rejected withdrawal in each block forced a batch in each. They are sealed only at multiples of 3 s, so on an exchange without payouts a deposit's receipt waits up to 3 s longer.

## Per-block state

| State | Scaled | Chosen |
|---|---|---|
| Price window | 492 samples, sorted four times a block for each market: by computation over 144 times the work in a second | 41 samples of 3 s. A sample is the widest spread of its blocks, which is what "stood throughout the block" meant. |
| Export's price history | 691,201 prices a market | One sample in 3 s |
| State hashes for heartbeats | 147 hashes, 4.7 kB copied and hashed in each block | The same |
| Streams' cursor window | 3,072 blocks | Still 256 blocks, or 64 s. It is a bound on memory, and an expired cursor only costs a new subscription. |

## The cap on operations

The producer counted each operation as at least 48 bytes, so one resource enforced both caps. I first kept that, and counted a ladder as one operation. But a quote can take
2 bytes, so a standard block could have held two million. Charging 12 bytes a quote bounds them, but then 100,000 quotes and 7,500 transactions need about 1.8 MB of the 1.6.
So weight is a third resource beside bytes and transfers, and each share of a congested block applies to both (`TestFastBlockHoldsAQuarterSecondOfThePeakLoad`).
The ledger must read a ladder's two counts for that. Without ladders the new cap never binds, so `standard` selects the same transactions as before.

## Keeping it so

`TestEveryFixedBlockCountHasAReason` reads the Go and TypeScript source, and fails for a new constant in blocks until it is a duration or has a reason in a list. It cannot see a
rule that says "the next block", like the four above. `TestPeriodsLastEquallyLongInEveryProfile` times the registry's rules in both profiles.

Scenarios about periods run in `fast` with each block stretched to twelve, under the default parameters. Running their own heights with shortened parameters would have been quicker, and would have
tested no conversion.

## Independent test

`slow-30` failed in `fast`, with 10 nodes: signers that need 1.5 intervals a block were replaced after 26 s, where the scenario allows 21. The first rule counted a block only
once its oldest batch was 2 s old, so each next batch reset the count. Lowering that age from 3 s had not helped.

| Option | Suspension is sealed after | Judgement |
|---|---|---|
| Count only blocks whose batch is 2 s old | 72 blocks, in `TestShortfallContinuesWhileTheNextBatchIsYoung` | The defect. |
| Keep that count while a young batch is missed | 56 blocks, by computation | Not built. The scenario needs 55. Where every block misses some batch, brief delays would add up for ever. |
| Count every missed block, and reset at a punctual batch | 48 blocks | Chosen. `standard` has no such batch, so it is unchanged. `TestPunctualBatchEndsAShortfall` covers the brief delays. |

The scenario then passed in one run. It fails while other work shares the cores, because the blocks then take so long that the slow nodes keep up.

## Every scenario in `fast`

All scenarios but `day`, `large` and `deep` ran with `--profile fast --nodes 25`, on a machine with a load of 40 to 250, at 14349e31 or just before. 34 of the 37 passed in the end.
`steady`, `crash` and `bank-run` ran only with `--lockstep`, at 98e579bf. So did a second run of each failure. Four refund storms had missed their bounds because signing took two blocks, and passed that way.

| Scenario | Miss | What is known |
|---|---|---|
| `lagging-nodes` | 16 consecutive blocks paid nothing, and 26 in lockstep; the bound is 12 | The load is stretched to one batch in 12 blocks, which nodes at two thirds of the speed sign in 18. So the bound is probably scaled wrongly. It was not changed. |
| `quorum-loss`, with 10 nodes | After the outage, 2 blocks were not filled, in both runs | The cause is unknown. |
| `all-failures` | Refunds took 51 blocks in lockstep, and the bound is 50. In a third run, ten withdrawals were late too. | It passes with 20 nodes. With 25, bd576128 also fails. |

No audit found a broken promise.
