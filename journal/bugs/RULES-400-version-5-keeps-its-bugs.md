# RULES-400: an exchange keeps the bugs of rules version 5 until it activates version 6 (open)

**Found by:** The model that listed the known issues after the fixes of 699c950e.

**How it showed:** For example, a late deposit is lost, and a crashed bot's orders can rest after its cancel-all.

**Cause:** An old chain must replay to the same hashes, so a released version never changes.

**Fix:** None is possible in those rules. The owners must activate version 6.

**Test:** `TestExpectedFailureRulesVersion5RefundsALateDeposit`.
