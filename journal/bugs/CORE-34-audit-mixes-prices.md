# CORE-34: the audit adds values at two prices, and reports a false violation of G2

- **Found by:** the simulation, seed 8458, under rules version 4.
- **How it showed:** "G2: height 36: open bids and unpaid limit refunds are worth 2141.170 KAL, but a theft may forfeit only 2100.001 KAL".
- **Cause:** The check is wrong, not the rules. `checkStake` values the bids at the current price, but each refund at the price of its eviction.
  A departure evicts every bid in block 29, and a coalition withholds the refunds until block 40. KAL/USD rises 21-fold in block 35.
  The rules value both terms at the current price (OPS-11), and so admit new bids. G2 also holds only for unchanged prices.

  | Height | KAL/USD | Bids | Refunds in the audit | Refunds at the current price | Sum at the current price | Forfeit |
  |---|---|---|---|---|---|---|
  | 34 | 0.060 | 13.711 | 1,486.087 | 1,486.099 | 1,499.810 | 2,100.001 |
  | 36 | 1.260 | 655.083 | 1,486.087 | 225.242 | 880.325 | 2,100.001 |

  Values are in KAL. The simulation's own `checkExposure` mixes prices in the same way, but does not fail on this seed.
- **Fix:** Each refund counts at the lower of its value at the eviction and its current value. At unchanged prices, which G2 requires, the check is the same.
  A model other than the one that proposed this reviewed it.
- **Cost:** While such refunds are unpaid, the audit reads its payout records once a block.
- **Rejected:** The current price alone would report refunds that a later fall has inflated, which G2 does not cover. Admitting bids against the
  eviction's price would need new state, and would refuse bids that the bonds cover.
- **Test:** `TestUnpaidRefundCountsAgainstTheStakeAtTheLowerOfItsTwoValues`.
