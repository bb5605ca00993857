# WEB-123: waits for a rejected withdrawal never ended beside a pruned node

**Found by:** A model that read the client. Another reproduced it on four real nodes, two of which had pruned the rejection.

**How it showed:** A resumed record stayed pending if only the selected node retained the rejection. `waitForWithdrawal` never ended on a pruned node. The page ended correctly, and said that the node has deleted the outcome.

**Cause:** The tracker waited for a second node that could never confirm the outcome. `waitForWithdrawal` took every missing payout for one that a fork has dropped.

**Fix:** Both end with a `KalderaError`, which invites no repetition. The tracker does so after the expiry height, if every other node states the same final block and has pruned it.
`waitForWithdrawal` does so, and leaves the node, after 202 blocks without the payout. That also covers a rejection beyond the newest 1,000. All waits then ended, for nine lists of nodes.
A deposit is not sent to other nodes for this check, so its calls stay unconfirmed.

**Cost:** A wait for an offline file that is included more than 202 blocks later must be repeated.

**Test:** "a resumed payment whose rejection is ..." and "waitForWithdrawal ends, and leaves its node" in `failover.test.ts` fail without the fix.
