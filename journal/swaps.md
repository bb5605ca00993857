# Swaps

## Problem

Exchanging COIN for USD took two orders. The first could fill and the second fail, even in one transaction, and no order could say "spend 100 COIN".

**Invariant.** A swap's legs all execute, within its signed amount and minimum, or nothing changes.

## Options

| Option | Judgement |
|---|---|
| Execute, and revert on a failure | Not built, except in the reference model. A failing swap would cost a thousand fills and their undo, for free. |
| Markets between two coins or two tokens | Not built. They split the liquidity, and the limit values only bids in coins. |
| **Plan both legs on the unchanged book, then execute** | Built. The legs have different markets and outputs, so neither changes what the other finds. The quote runs the same planner. |

The second leg trades whole lots, so a remainder of the middle asset is left. Trading it would break the lot size, and keeping it as a fee would be a hidden loss. It stays in the balance, and the quote and the outcome name it.

The signed minimum names no asset. Both clients therefore check that the node's route ends at the asset that the caller asked for.

A minimum that derives from a quote protects only against a change. In a thin book the quote itself is bad, so it states its shortfall against the reference prices, and the clients refuse one beyond the price band.

## The cost of failures

A block of 87,381 failing swaps, in `BenchmarkFullState`, one run each on two busy cores:

| Resting orders that a swap may reach | ms |
|---|---|
| 1,000, like a FOK order | 931 |
| **250** | 293 to 602 in three runs |

I expected the cost of a FOK order, but that adds quantities, and a swap divides for each order to round its value. Failed swaps share the accounting of failed FOK orders, so no account lowers another's reach.

## Independent test

On a devnet, `kaldera swap 800 COIN USD` received 1.993 USD without a warning, where the KAL markets implied 200. Its route led through a listed token, whose two reference prices
no cross rate ties together, so the quote's shortfall was 0.35%. Between two coins, a route with a listed market is now measured at the rate of the KAL markets
(`TestListedMiddleTokenCannotHideTheShortfallOfASwap`). Its remainder counts as a loss, because the issuer also sets that token's value.
