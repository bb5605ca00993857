# SIGNER-30: A restarted signer abstained once, and then reported the default feed

**Found by:** A model that tested the fixes of SIGNER-6 and SIGNER-7.

**How it showed:** All signers were down until their reports had expired. For 35 s after their start, `price.url` had `null` for one market. The price fell from 4 to 1.372, which evicted 7 of 10 bids. The manual promised that they abstain for six polls.

**Cause:** A node reads from its last report which markets had a configured price. A report that abstains marks none, so the second report after the start used the default feed. The fixes did not cause this, but left it.

**Fix:** The process remembers the marks of its expired report until its source is settled.

**Cost:** None. A node that restarts again after abstaining has lost the marks, so it abstains only until its source's first answer.

**Tests:** `TestNodeThatHasAbstainedRemembersItsConfiguredMarkets` sees 2.8 without the fix. The tester's script passes.
