# Cross rates on the chain

## Problem

A cross rate outlasts the price feed's window, and lived in a node's file. Each rule that guessed a lost rate broke another case
(CORE-60, 64, 65, 85 to 87, 95 to 97 and 111).

**Invariant.** A report is a function of the chain's state, the last 41 blocks and the prices that are configured now.
So a signer that restarts ends at the prices of one that kept running.

`TestRestartsChangeNoPrice` was written first. Two exchanges get the same eight random changes of quotes and configured prices. One also
restarts around each change, from a snapshot of any age, with a current, outdated or lost file. Their prices must settle at equal values after each change.

| Feed | Failing seeds |
|---|---|
| 4f5887f | 75 of 200 |
| Each report stores its rates on the chain | 3 of 200 |
| A new rate also starts from the converted source price, not from the market's reference price | 0 of 400 |

In the second row, the rate depended on whether a report had already followed the source price when the 21st contradiction arrived.

## Options

| Option | Result |
|---|---|
| The window in the state machine | Not built. It is exact, but adds the sampling, 1.1 ms for 30,000 operations, to the signing path. |
| One rate for the exchange, by median | Not built. Half of the weight could raise the other signers' reports, which X17 reserves for a quorum. |
| One rate for the exchange, by quorum | Not built. A price that half of the weight had configured lower would rise again without a bid. |
| One record for each operator, which no rule reads | Built. The feed clamps its own rate to what a quorum has reported, so a new or returning signer adopts theirs. |

A record also holds the median quotes. They stand in for unseen blocks when a price ceases to be configured, so that decision waits for nothing.
Samples no longer hold past configured prices, which no replay can show.

The pending reset, its saved references, the replay's check of a backup and the counts of contradictions are gone.

**Cost.** One more operation in each heartbeat, about 70 bytes for six markets. The state hashes of the unreleased version 4 changed.

## Long heartbeat intervals miss short quotes

A quote that stands for 22 blocks is the median for only about 21, and the first step waits for a scheduled report.
One signer on a stepped ledger got an ask at each offset of its interval, under rules version 4:

| `heartbeat_interval_blocks` | Offsets at which a 22-block ask moved nothing | Most blocks until a lasting ask set the price |
|---|---|---|
| 10, the default | 0 of 10 | 32 |
| 20 | 0 of 20 | 42 |
| 50 | 29 of 50 | 72 |
| 100 | 79 of 100 | 122 |

**This is not a bug.** X18 and the manual make 21 blocks necessary for a move or a new rate, not sufficient. G5 has no deadline, and a missed quote can no longer be traded at the next report.
Only a genesis can choose such an interval, because no vote raises it above that value.
`TestStandingAskLowersThePriceWithinAHeartbeatIntervalOfItsMajority` checks the bound of 22 blocks and one interval.

A report as soon as the feed differs from the last one would remove the delay, at the cost of more heartbeats. It was not built.

## What remains

- **Blocks that a snapshot skips are no evidence.** A restarted signer follows a quote up to 21 blocks later. If a quorum restarts at once, a quote that leaves in that time moves nothing.
- **Rules versions 1 to 3** have no such record, so a node reads the reports from the blocks; see [CORE-95](bugs/CORE-95-restore-changes-idle-price.md) and [CORE-162](bugs/CORE-162-returning-signer-resumes-old-rate.md).
- **Prices still depend on earlier quotes.** Empty books before and after a real fall are equal quotes. A feed that gave them equal prices would return to the
  genesis price, and so raise the limit without a bid.
