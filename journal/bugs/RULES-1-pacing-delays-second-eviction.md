# RULES-1: Pacing made a later eviction miss the 40 blocks

**Found by:** A model that tested the rules of 699c950e.

**How it showed:** Two price drops 10 blocks apart evicted 5,000 and 19,950 bids. Without any fault, the second took 42 blocks, and the audit excused that.

**Cause:** A paced batch had 400 refunds even if nobody used the other 100 slots, so 1,000 refunds of the first eviction remained.

**Fix:** In version 6, refunds take every slot that no withdrawal or deposit needs. The audit subtracts the empty slots from the excuse `earlier_transfers`, and names each excused block. [The design](../refund-slack.md) has the options.

**Cost:** The audit of a chain of version 5 on which this happened now reports it as a violation of P2.

**Tests:** `TestPacedEvictionCostsASecondOneNoSlot` and `TestEmptySlotsOfAnEarlierEvictionExcuseNoLaterOne` run both versions: 42 blocks and a violation under 5, and 40 under 6. The former test of that name counted the postponed refunds as owed; its outage case is now `TestOutageDuringAPacedEvictionCostsASecondOneNoSlot`. The tester's script passes.
