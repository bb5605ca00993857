# LEDGER-140: heads in the last seconds of the head check were ignored

**Found** by a model that tested LEDGER-130. After a recovery from old backups without nodes, one machine dropped packets. Heads that arrived 9 to 10 s into the check
did not stop the leader, and those at 8 to 9 s did not stop the followers of five replicas. A final block was replaced (L11; 3 of 3 runs each).

**Cause.** A replica read the clock again after asking the others for their accepted losses, which then took 1 s.

**Fix.** It decides by the time before that query. A follower also allows 6 s for the leader's decision and request. Both cases then passed on real processes, once each.

The leader could still publish a block during that query, as another model showed with a paused follower (5 of 5 runs). The check now lasts until each request that arrived within it has a verdict, which takes at most 1 s more.
Later requests hold nothing, because anyone can repeat the headers of abandoned blocks.

**Tests.** `TestHeadsWithinTheHeadCheckStopTheLeaderIfItDecidesAfterTheCheck`, `TestLeaderProducesNoBlockWhileItDecidesOnHeadsFromTheHeadCheck`
and `TestFollowerAllowsForTheLeadersDecisionOnLostHeads`.
