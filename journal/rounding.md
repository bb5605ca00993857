# Rounding, and operations that cost nothing to send

## Problem

With a tick size and a lot size of 0.001, price times quantity has six decimals and the coin has three. A rule must
create no value, leave no order that cannot be filled, never cross the book, and give nobody a reason to split a trade.
We compared the options on paper and built only the last.

The example is a resting order for 1,000 ASH at 0.333, worth 333 USD.

| Option | What goes wrong |
|---|---|
| Round every fill down | Buying 0.006 at a time pays 0.001 for a value of 0.001998. The ask receives 166.67 instead of 333. |
| Round every fill up | Selling 0.004 at a time receives 0.002 for 0.001332. The bid would pay 500, more than it holds. |
| The buyer pays rounded up, the seller receives rounded down | No profit in splitting, but both makers above lose the same. |
| Round against the taker | A maker posts many asks of 0.004. One sweep pays 50% over its limit price, and more than it reserved. |
| Round each order's running total | A fill can have the value 0, paid for by an earlier counterparty. |
| Keep six decimals in coin balances | Exact, but balances need 128 bits, and the API and the audit would show amounts that cannot be withdrawn. |
| **Round against the order that the fill completes** | An ask's last units can be worth 0. |

## Choice

Every fill completes at least one of its two orders, and that order's size is what made the value fractional. Rounding
against it happens once in an order's life, so no order loses a whole base unit. A bid's payments are floors followed by
one ceiling, whose sum is at most the ceiling of the total, so its hold always suffices and need not be stored.

An ask whose remainder is worth less than one base unit is closed. That also keeps the book uncrossed: matching stops
early only for such a remainder, which then does not rest.

Fees are rounded down. Rounded up, a fill worth 0.001 would leave the seller nothing, and a taker could hand a maker's
whole proceeds to the operators. The cost is that a fill under 0.5 of a unit pays no taker fee.

## Check

`TestStateMachineAgreesWithTheReference` compares every trade, balance, rejection and eviction with a naive matcher. We
planted ten faults, one at a time: three rounding directions, no closing of worthless asks, the eviction tie, admission
without the new bid, no revert of a rejected replace, a missing dirty mark, accounts surviving a rollback, and best bids
recomputed during an eviction. It found nine, each within eight generated cases. The tenth is not a fault: a market's
best bid is evicted last, so it cannot change while that market has a bid left.

## A wrong guess: bounding one operation is enough

A failing FOK order consumes nothing, so it may visit only 1,000 resting orders. We assumed that this settled it. A
review asked for the worst block instead, and `BenchmarkSpamBlock` fills a block with one operation:

| Operation | First version (one run, overloaded machine) | `baseline`, three runs | a919279, three runs |
|---|---|---|---|
| Failing FOK | 42.7 s | 0.76 to 0.92 s | 0.33 to 0.40 s |
| Malformed | 19.4 s | 4.8 to 5.3 s | 0.18 to 0.20 s |
| Operator operation from a trader | 12.1 s | 9.0 to 10.9 s | 0.66 to 0.75 s |
| Accepted replace | not run | 5.2 to 5.7 s | 0.90 to 1.26 s |
| Dust withdrawal | not run | 1.2 to 1.3 s | 0.73 to 0.75 s |

`baseline` has two fixes (1af51be): a trader's failed FOK orders share one budget in a block, and decoding errors are
formatted only on demand. The last column adds the ledger's cap of 524,288 operations a block; before it, 32 MiB held up
to 16.5 million. Checking level totals first would not have bounded a FOK order, since a sender can spread its own
orders over 1,000 levels. The budget did not change the state hash of the large workload (seed 1).

## Version 2: fees that splitting cannot avoid

Buying 980 KAL in pieces of 0.49 paid no taker fee instead of 1.96 KAL.

We first rounded each order's running fee up, which needs no state. The property test with extreme amounts showed the fault at once:
the buyer of one indivisible token pays all of it as the fee.

Now each account carries the fraction of a base unit, for each asset, to its next fill. Its fees sum to the exact fee rounded down once, so
the pieces pay 1.96 KAL too. A new account saves under one base unit. The cost is 8 bytes for each balance, and a fill of a single base
unit can be the one that pays what earlier fills owed.
