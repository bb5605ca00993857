# CALL-820: a silent second node stalled all orders every 30 s

**Found** by a model that tested LAST-711's fix, which caused it. Under rules version 5, with one of two listed nodes paused or 800 ms away, orders waited for up to a second every 30 s. Four to six of 261 failed, because their cancels overtook them.
That showed in both clients and on both transports. The clients from before that fix had no failure.

**Cause.** A poll's result expired after 30 s, and each order then waited for the next.

**Fix.** Orders use the last result while the next poll runs.

**Cost.** The orders that meet a client's first poll still wait for it, for at most a second. Without that wait, one node could remove the deadline of every command's order.
If the selected node conceals the activation of version 6, orders lack their conditions until the next poll has ended. After an idle period, that includes the order that starts it.

**Tests.** `TestUnderOlderRulesOnlyTheFirstOrderWaitsForASilentNode`, and "under older rules, only the first order waits..." in `conditions.test.ts`.
