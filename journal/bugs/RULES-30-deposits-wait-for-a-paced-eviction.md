# RULES-30: In a large book, six deposits wait for the end of a paced eviction (partly fixed)

**Found by:** A model that tested the fix of RULES-1.

**How it showed:** With 25,000 bids, a transaction of six deposits waited 12 blocks during a paced eviction, against 1 with 699c950e.

**Cause:** Every fifth block leaves only five slots while an eviction of all open bids could miss its deadline. That estimate counted one refund for each bid.

**Fix:** It counts one for each trader and coin, as an eviction does. Makers' bids then no longer matter, and the 100,000 traders of `fast` cannot reach its 240,000 slots in two coins.

**Cost:** One counter update for each change of a balance, which was not measured. Paced refunds in such books take up to 4% longer, by arithmetic. No encoding changes.

**What remains:** The tester's script has 25,000 holdings, and still fails. [No rule can fix that](../refund-slack.md#no-rule-serves-both) without making a later eviction late.

**Tests:** `TestMakersManyBidsLeaveDepositsTheirSlotsInAPacedEviction`. The expected failure holds the bound for five deposits.
