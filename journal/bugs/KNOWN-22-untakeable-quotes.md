# KNOWN-22: quotes that nobody can take change which bids are closed

- **Found by:** earlier reviews of the rules, which this journal records.

| Part | State |
|---|---|
| A market without bids copied the other's fall twice | Fixed with [CORE-1](CORE-1-distant-quotes-pin-price.md) |
| Quotes of a halted market, or under frozen custody, ranked its bids for eviction | Fixed: rules version 4 uses the reference price there |
| An order of the evicting block halved or doubled that rank | Fixed: only the worst best price at the block's transaction boundaries counts |
| Bids below a market's best twelfth can be displaced with capital and no fee | Open |
| Anyone can exhaust a block's failed visits | Open |

- **Cause of the wrong ranks:** `computeEvictionBase` read the book after the block, which does not show whether anyone could take a quote.
- **Not built:** Ignoring every order of the evicting block. A maker who requotes in each block would have no ask that counts, just when the reference price lags a fall.
- **Cost:** One lookup for each removal of an order at or above a standing price. A quote that is cancelled and placed in separate transactions does not count.
- **Tests:** `TestQuotesOfAHaltedMarketDoNotRankItsBidsForEviction` and `TestOnlyQuotesThatStoodThroughoutTheBlockRankBidsForEviction`, which run both versions, and the reference model.

## What stays open

**Displacement below the twelfth** (`known22_free_displacement.py`). A real bidder of another market sends the same operations. [displacement.md](../displacement.md) has the options that failed.

**Failed visits** (`known22_failed_visits.py`). A budget for each account does not close it. FOK orders already have one of 1,000 visits, and 1,049 accounts, which are free, spend the block's 1,048,576.
An equal share for each operation is what remains then, and that is the allowance of 16. A larger one would break the bound on a block's work (G6).
