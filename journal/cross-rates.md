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

## What remains

- **Blocks that a snapshot skips are no evidence.** A restarted signer follows a quote up to 21 blocks later. If a quorum restarts at once, a quote that leaves in that time moves nothing.
- **Rules versions 1 to 3** have no such record; see [CORE-95](bugs/CORE-95-restore-changes-idle-price.md).
- **Prices still depend on earlier quotes.** Empty books before and after a real fall are equal quotes. A feed that gave them equal prices would return to the
  genesis price, and so raise the limit without a bid.
