# The default price feed

The feed now follows quotes. The second half of this file records the trade-based feed that it replaced.
The copied moves and aligned steps below were later replaced; see [CORE-1](bugs/CORE-1-distant-quotes-pin-price.md) and [CORE-8](bugs/CORE-8-price-falls-twice-in-ten-blocks.md).

## Why trades failed

Self-trades in an empty KAL/USD evicted 99.5% of the KAL/COIN bids for 22 KAL, or raised the limit 50-fold for 35 USD. A real 90% fall
in KAL/COIN left the idle market's price, and so the USD bids, at ten times their cover. The last section below had predicted the first.

## What counts as a quote

| Option | Result |
|---|---|
| The book after each block | Not built. Cancel first and place last in every block: the quote is in every state, and nobody can take it. |
| Orders older than the block | Not built. It ignores a maker who requotes in every block. |
| Pair each maker's cancels with its new orders | Not built. It counts the first pattern as a replacement. |
| The worst depth price over all transaction boundaries of the block | Chosen. It is what a taker could have got, and needs no notion of a maker. |

The feed walks back from the book through the block's events, with a binary search over the price. A replacement in one transaction
counts at its worse price. A sole maker who cancels and places in separate transactions does not count.

**A counterexample to the design.** "Copy the other market's proportional move" loses moves below one base unit. KAL/COIN falling by
0.001 a step is 0.00025 in KAL/USD, which rounds to nothing in every step; rounding down instead would drift to zero on noise. The feed
keeps the cross rate for as long as it explains the reference prices (`TestEmptyMarketFollowsMovesBelowItsPrecision`).

The step bound starts from the price at the last multiple of 10 blocks, since staggered reports would otherwise compound it. Quotes in a
halted market, or while custody is frozen, cannot be taken and do not count. Blocks that a node has not seen count as empty books, so a
restart needs no special case.

| Move, with staggered reports through the real state machine | Blocks until the reference price arrives |
|---|---|
| Halving | 34 |
| 90% fall, with the other market empty or with no bids at all | 84 |
| 5% rise | 65; 66 since [a rise needs a quorum](ballots.md) |
| 90% fall under the `steady` generator, whose sellers must first fill the old bids | 154 |

`BenchmarkLargeBlock`, 30,000 operations, one run on a loaded EPYC: 1.1 ms to add a block, in the pause after signing, and 1.8 µs to
compute the prices.

**Wrong guess.** The events were taken to show when an order stops being tradable. Once a block's closure budget is spent, a cancel-all
only voids orders, and their events come later. A review so held 8,700 untakeable asks and moved KAL/USD from 1.000 to 0.490 without a fee.
A market with a deferred cancel now has no quotes in that block. That let a trader stop a market's feed while it still
reported the old price. A backlog of expired orders can hide asks in the same way.

| Option | Result |
|---|---|
| The median of the unobstructed blocks | Not built. Obstructing 40 blocks would let one block's quote set the price. |
| Track when each order became void | Not built. Void orders really keep takers from the quotes behind them. |
| Abstain when 21 blocks are obstructed | Not built. 20 of them and one block without an ask hide a fall. |
| Abstain when obstructed blocks and lower asks together are a majority, and the asks alone are not | Chosen. The price is stale after 25 obstructed blocks. |

The held funds then cannot grow, but the limit follows the fall only after the obstruction, or with the operators' own prices. The same trader
can now make the price stale without any fall.

**Limits.** An ask of 0.25% of the collateral that nobody takes for 21 blocks lowers the price. A market without bids copies the other
market's fall even if it has already fallen by itself, so it can end too low until bids return.

# The trade-based feed of 979d1d4

## Problem

A node with no price URL reports prices from the exchange's own trades. All such nodes compute nearly the same value, so the median
over signers protects nothing: whoever moves this feed moves the limit. A sustained sell-off must lower it. A burst of wash trades,
wash trades in a thin market and an eviction must not move it, also directly after a restart, when the window is empty.

## Rules and what each one gains

The base is the median of per-block average prices over 60 final blocks. `TestManipulationDoesNotMoveTheFeed` plays each pattern for
300 blocks at 1/100 and at 100 times the true price. Each row below disables one rule and reruns it.

| Variant | Patterns that set the feed to the false price | After blocks |
|---|---|---|
| Median that skips thin blocks, nothing else | A burst; two accounts; a chain of accounts; tokens returned by transfer or through the other market | 1 |
| All rules but the padding to 41 samples | A burst | 1 |
| All rules but the thin-block minimum | Dust between rare real trades | 24 |
| All rules but the net volume | Two accounts; a chain of accounts; both ways of returning tokens | 21 |
| Net volume counted within the market only | Both ways of returning tokens | 21 |
| Net volume at any price (`4c8146c`) | Wash trades between rare real trades | 27 |
| All rules (`e64e621`) | None | |

The first five rows were run on the version before `e64e621`, without the last pattern.

The first row is the obvious design, and in an idle market it is no defence: skipping thin blocks leaves the attacker's blocks as the only
samples. Padding with the reference price fixes the duration. It also makes a restart need no special case, since an empty window is an idle market.

Volume thresholds do not stop a patient attacker, because gross volume costs only fees. The sum of the accounts' net gains of a token
cannot exceed what the attacker owns, whatever the number of accounts, so the feed requires that instead. A count of distinct traders
was not built: accounts are nearly free.

**Wrong guess.** The first version checked the two conditions separately, and passed every test that existed. In a thin market, though, real traders
supply the net volume while wash trades supply the median. A test of that moved the feed 100-fold with 0.04% of the collateral. Now each account's
net purchase supports only its own average purchase price.

## Cost

| Situation | Blocks until the feed follows |
|---|---|
| The price halves in an active market | 30 |
| The same when one market maker buys everything | Halfway after 30, fully after 60 |
| The price halves after a restart | 21 |

The second row is the price of the last fix; before it, that case also took 30 blocks. Finality and the heartbeat interval add up to 13 blocks.

`go test ./internal/pricefeed -bench Feed`, 1,000 trades a block among 100,000 traders, three runs on a loaded AMD EPYC: 0.60, 0.81 and 0.89 ms
to add a block; 20, 22 and 26 ms to compute prices, once per heartbeat and after the node's signatures have left. The second figure is a scan of 60,000
accounts.

**Wrong guess.** We took "after the signatures have left" to mean off the critical path. It is not: a heartbeat is built a moment after its
block, exactly when a collector verifies the others' signatures. Adding a block even came before signing. Three alternating runs on a loaded machine:

| ms | Scan and sort every holding | Totals kept by market; stop at enough support |
|---|---|---|
| Compute prices | 15.8, 29.7, 19.4 | 0.19, 0.26, 0.27 |
| Add a block | 0.73, 1.20, 1.08 | 1.66, 1.71, 1.57 |

The second column is kept. Its dearer update now waits for the pause 1.5 s after a block, unless a heartbeat or the next block comes first. A
market whose buyers do not support the whole move is still scanned to the end.

## Limits

- Someone who holds 1% of the collateral (0.25% for a fall) and trades with themselves for 21 blocks, in a market where nobody takes their mispriced orders, moves the feed. No
  function of the trades can tell that from a real market.
- A slow drift with less net volume than that in any 60 blocks is not followed.
- The thresholds are judgments, not fitted to real trading data.
