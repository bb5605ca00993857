# CUSTODY-6: a rules version activated on the support of a dead node

- **Found by:** a model that tested the changes of custody's authority.
- **How it showed:** One of 8 upgraded nodes of 10 had been silent for 80 blocks. The version activated, the two old nodes halted, and payouts stopped.
- **Cause:** An announcement of any age counted.
- **Fix:** Rules version 4 and `operator vote` count only supporters that are not silent.
- **Cost:** None under version 4. Under versions 2 and 3, one more heartbeat for each change of the announcement.
- **Test:** `TestSilentSupportersActivateNoVersion` and `TestRulesVoteCountsLiveSupportersInTheActiveSetToo`.
- **Fix under versions 2 and 3:** Their rule cannot change. In the last live window before an activation, a node announces 0 while version 4's count of live supporters lacks the margin, so the vote lapses.
  The count includes live nodes that announce 0, so they resume once the margin returns. `TestUpgradeFromAnOldVersionNeedsLiveSupporters` and `custody6_dead_supporters.py` show it.
- **Rejected:** announcing the active version. Withholding nodes would look like old ones, so a brief shortfall would cancel the upgrade.
- **Limits:** The ledger must include the changed announcements before the activation. So a supporter that restores the margin only in the last block is too late, unlike under version 4.
  `late_withholding_test.go` has an expected failure for each of the two. The frozen rule reads only the last included announcements, so a node can only choose which way an exclusion fails.
  Announcing 0 until the last blocks would make any exclusion or restart there cancel a healthy upgrade, and hide the support from `operator vote`. That was not built.
- **Short intervals:** A model that tested the fix found it one block late with `heartbeat_interval_blocks` 2 or 3. It now looks at least two blocks ahead (`TestUpgradeWithoutLiveSupportLapsesAtEveryHeartbeatInterval`).
