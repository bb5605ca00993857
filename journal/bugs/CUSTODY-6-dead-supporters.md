# CUSTODY-6: a rules version activated on the support of a dead node

- **Found by:** a model that tested the changes of custody's authority.
- **How it showed:** One of 8 upgraded nodes of 10 had been silent for 80 blocks. The version activated, the two old nodes halted, and payouts stopped.
- **Cause:** An announcement of any age counted.
- **Fix:** Rules version 4 and `operator vote` count only supporters that are not silent.
- **Cost:** None. Version 3's rule still decides the activation of version 4.
- **Test:** `TestSilentSupportersActivateNoVersion` and `TestRulesVoteCountsLiveSupportersInTheActiveSetToo`.
- **Open under version 3:** In `custody6_dead_supporters.py`, version 4 activates although 2 of its 4 supporters are silent.
