# Displacement, and eviction that fits the deadline

## Problem

Under version 1, four accounts filled the limit at 0.1% of the price, and a market sale of 1,000 KAL received 4 COIN. And
when 40,000 traders bid in both coins, a price fall needed 56,000 refunds, or 112 blocks.

## Displacement

The first build (6c79315) followed the design: a bid displaces bids of its market that are more than the band below it, and a
market with under a twelfth of the limit takes from the fullest. A model that had written none of it broke it four ways.

| Attack | Result | Rule now (dc6deda) |
|---|---|---|
| Fill the limit one tick above the best bid, displace from another market, and cancel everything, in one transaction | All 100 near bids gone, at no risk | Near bids go only if bids of earlier blocks fill the limit. |
| Occupy the limit in another market | The best bid is refused once its market has a twelfth | A near bid displaces distant bids anywhere. |
| Spend the block's visits on 1,024 failing displacements | No better bid rests | A failure that the block cannot pay for closes what it visited. |
| Displace and cancel while the price is stale | 7,600 COIN emptied 98,762, since the cap followed the held value down | The cap is stored at the onset. |

Not built:

- **Displacing at the end of the block**, so that the new bid must stand. A bid 12% above a distant one is itself distant and risks nothing.
- **A fee on the displaced value.** The honest bidder would pay it, as often as the occupier chooses.
- **Never displacing near bids across markets.** Bids 9% below the price of an idle market would shut out the other five.

### What it costs to clear others' distant bids

With a limit of 60,000, of which 200 distant bids hold 20,000 (`TestClearingDistantBidsTakesTheFreeRoomPlusTheirValue`):

| Attacker's bids | Cleared |
|---|---|
| 40,000 | 0 |
| 50,000 | 10,000 |
| 60,000 | 20,000 |

So it takes the free room plus the cleared value, in at least four accounts. **That is capital, not cost**: there is no fee, and the bids
can be cancelled in the same block. The victims lose their time priority and keep their coins.

Two more limits. An ask just above distant bids makes them near, though anyone can take that ask; other markets then keep only their
twelfth. And quotes that makers replaced earlier in a block do not count as standing, which can refuse a small market's near bid in that block.

### Bids across a block boundary

Top bids that are placed last in one block and cancelled first in the next counted as standing, though nobody could take them. They supplied
the twelfth that the fullest market keeps, and a bid in another market displaced the rest: all near bids in 9 blocks.

Only the last option was built. The others failed on paper.

| Option | Result |
|---|---|
| A quota for each market and period | Five markets clear 5/12 of the limit, more than the 40% of the attack. Displacing one's own bids spends an honest bidder's quota. |
| One quota for all markets | Slower, but still free, and the same lockout. |
| Require that aged bids, which rested during the whole previous block, fill the limit | Any maker who requotes in every block denies the twelfth. |
| Displace the newest bids first | Aged bids 9% below the price would clear the makers' fresh quotes. |
| **Skip aged bids once they alone hold less than a twelfth** (1c1e0f9) | The small market still gets its twelfth, from the newer bids. |

With 24,000 of a limit of 60,000 in others' near bids, nine rounds leave 4,750, and without the rule nothing
(`TestClearingTheBestTwelfthTakesHigherBidsThatRestForAWholeBlock`). Clearing those takes a twelfth of the limit in better bids that anyone could
take for a whole block. The rule stores one sequence number and one sum for each market.

Its test found another fault: only the first of 300 equal bids of a small market rested in a block, since its displacement lowered the standing
value. A market's bids of one block now count together.

What remains:

- **Bids below a market's best twelfth can still be displaced with capital and no fee.** A real bidder of another market does the same.
- The order that crosses the twelfth is displaced whole, even if it is the only one. Quotes that are replaced in every block never age.
- Skips spend the budget of failed visits, which costs nothing to exhaust. That can refuse a small market's bid in that block.
- Within one market, a bid more than the band above near bids displaces them without this floor, if no ask is that low.

### Large bids displace at the end of the block

Rules version 6 counts a new bid as at most a tenth of the limit ([RULES-8](bugs/RULES-8-cancelled-bid-displaces-at-75-percent.md)), which refused honest larger ones. Only the last option was built.

| Option | Judgement |
|---|---|
| Rest the part that fits | The rest is still kept out, and every program would meet reduced orders. |
| Forbid its cancel for a block | A trader must always be able to cancel. |
| Admit it above the limit, and displace at the end | Until then a maker's cancel would free no room, so one cancelled bid would refuse every requote. |
| Leave it out of the limit until the end, and admit it then | Chosen. P1 concerns only block boundaries. |

The admission still searches for the bids that it would close, so a hopeless bid is rejected at once. The end follows the block's expiries, and a bid that a deadline or a switch
would close before the next block's transactions displaces nothing. The block's other bids [do not count](bugs/BIDS-701-reduced-bid-displaces.md) then. A bid that is cancelled first in the next block does displace, as one [across a block boundary](#bids-across-a-block-boundary) always could.

## Eviction

A refund is one transfer for a trader and coin, a holding. With N slots left in 40 blocks, some choice fits exactly when the N largest
holdings cover the excess, apart from one base unit of rounding. Evicting only from those would fit, but would take near bids that the usual order
leaves. So a binary search finds how many of the largest holdings can stay eligible, and the usual order runs over them.

40,000 traders hold a near bid of 1 USD and a distant bid of 1 COIN:

| KAL/USD falls from 1 to | Refunds in the usual order (computed) | Refunds now | Blocks now |
|---|---|---|---|
| 0.90 | 17,778 | 17,778 | 36 |
| 0.64 | 48,000 | 20,000 | 40 |
| 0.50 | 55,000 | 20,000 | 40 |
| 0.25 | 67,500 | 30,000, the fewest possible | 60 |

The search reads every bid. It runs only when the usual order does not fit, which includes each further eviction during a full backlog.
