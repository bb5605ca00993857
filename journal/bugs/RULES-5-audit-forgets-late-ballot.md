# RULES-5: The audit reported a G2 violation for a valid vote

**Found by:** A model that tested the rules of 699c950e.

**How it showed:** A proposal replaced a decision in the block that also had a late vote for that decision. When the first passed again with that vote, the audit reported a change without a threshold, for good.

**Cause:** The audit deleted the ballots that equal the previous block's decision before its tally. The rules delete those that equal the decision after it.

**Fix:** The audit deletes them after the tally.

**Tests:** `TestLateVoteForAReplacedDecisionStillCounts`. The tester's script passes.
