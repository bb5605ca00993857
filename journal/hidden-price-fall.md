# One ask that hid a price fall

## Problem

The feed finds the quotes that stood for a whole block by reading the depth after it and reverting the block's changes. That is right only if the
depth counts every order whose placement is reverted. Otherwise the placement is subtracted from other traders' quotes.

A review found one such case: an ask with a dead-man switch for the next block was left out of the depth as void. One such ask in each block
hid a halving of the price without a stale flag, and bids grew to 197% of the real collateral. Also, the feed abstained if a side merely had more than 4,266
orders while any switch was due, so 43 KAL of dust made the price stale.

## Options

| Option | Result |
|---|---|
| Revert only the part of a placement that is not void, and abstain only if void orders really exhaust a budget | Fixes both reported cases. Kept for rules version 2. |
| Rely on rules version 3, which has no void orders | **A wrong guess.** The depth also omits the levels beyond the first 128 that the feed reads. With 200 dust levels and one large distant ask in each block, 4d932fe still reported 4.000 after the market had been at 2.000 for 51 blocks. |
| **Also end the search at the last level that was read** | Fixes the whole kind under both versions. Built. |

The feed also used to give up after 65,536 levels, fewer than one block can place. Its last reading now takes the whole side, which `orders_max` bounds.

`TestNoAsksHideAFallOrMakeThePriceStale` has four patterns under both rules versions. All four fail at 4d932fe.
