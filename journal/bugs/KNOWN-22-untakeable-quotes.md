# KNOWN-22: quotes that nobody can take change which bids are closed

- **Found by:** earlier reviews of the rules, which this journal records.

| Part | State |
|---|---|
| A market without bids copied the other's fall twice | Fixed with [CORE-1](CORE-1-distant-quotes-pin-price.md) |
| Quotes of a halted market, or under frozen custody, ranked its bids for eviction | Fixed: rules version 4 uses the reference price there |
| An order of the evicting block halved or doubled that rank | Fixed: only the worst best price at the block's transaction boundaries counts |
| Bids below a market's best twelfth can be displaced with capital and no fee | Open |
| Anyone could make a FOK order fail by exhausting a block's failed visits | Fixed: rules version 4 counts only the account's own failures |
| The same flood keeps a displacement from skipping aged bids | Fixed: rules version 4 then uses an index of the newer bids |

- **Cause of the wrong ranks:** `computeEvictionBase` read the book after the block, which does not show whether anyone could take a quote.
- **Not built:** Ignoring every order of the evicting block. A maker who requotes in each block would have no ask that counts, just when the reference price lags a fall.
- **Cost:** One lookup for each removal of an order at or above a standing price. A quote that is cancelled and placed in separate transactions does not count.
- **Tests:** `TestQuotesOfAHaltedMarketDoNotRankItsBidsForEviction` and `TestOnlyQuotesThatStoodThroughoutTheBlockRankBidsForEviction`, which run both versions, and the reference model.

## What stays open

**Displacement below the twelfth** (`known22_free_displacement.py`). A real bidder of another market sends the same operations. [displacement.md](../displacement.md) has the options that failed.
A build in which no bid displaces another market's near bids passed the script. But a full limit then kept all 300 test bids out of an empty market, so it was dropped.

## Skipped bids after a flood

- **Cause:** Each skip of an aged bid spent the block's failed visits. 1,200 displacing bids of 1 COIN exhausted them, and a small market's next bid was refused.
- **Fix:** Such a displacement continues with a heap of the market's newer bids, built once in a block. It needs no prefix sums, because it assumes that every aged bid is below them.
- **Cost:** In such a block the newer bids keep a twelfth of their own. `BenchmarkDisplacementFlood`, with 87,381 bids, takes 0.29 s with 20,000 displacements, and took 0.30 s with 52 (three iterations each).
- **Tests:** `TestOtherAccountsSkipsKeepNoBidFromItsMarketsShare`, which runs both versions, and `TestIndexOfRecentBidsDisplacesTheSameBidsAsAScan`. The test of the shared budget now runs version 3.

## FOK orders after a flood

- **Cause:** 1,049 accounts, which are free, spent the block's 1,048,576 failed visits. Every later FOK order reached only 16 resting orders.
- **Fix:** Once that budget is too small, a FOK order scans an array of the side's best orders, which the book keeps current for the rest of the block. Only its account's 1,000 visits bound it.
- **Cost:** `BenchmarkFullState/failing_fill_or_kill/alone`, with 87,381 failing orders, took 0.40 s instead of 0.29 s on two busy cores. Without the budget and without the array it took 2.9 s, which breaks G6.
- **Tests:** `TestOnlyItsOwnAccountsFailuresLimitAFillOrKillOrder`, which runs both versions, and `TestFindFillingOrderMatchesAScanAfterModificationsAndReverts`. The two tests of the shared budget now run version 3.
