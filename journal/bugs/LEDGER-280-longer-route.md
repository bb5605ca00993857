# LEDGER-280: a longer route looked like a permanent queue

**Found** by a model that read the code after a run whose round trips were added to connected replicas ([time-breakdown.md](../time-breakdown.md)).
The leader stayed in the wrong region, and every replica paced its link at the floor.

**Cause.** A replica took the shortest ping of a connection's whole life as its round trip with empty queues.

**Fix.** The estimate rises to the least sample of a period of 30 s, so a longer route shows within a minute. The UDP echoes use the same estimate.

A plain sliding minimum would be wrong on a link that downloads keep full. The window allows a queue above the estimate, the estimate would absorb that
queue, and both would grow until heartbeats time out. So a period ends only after 20 pings at which no write waited for the window or the pacer.

**Cost.** A replica whose link is full without a pause keeps the old estimate until it has one, and sends at the profile's floor meanwhile.

**Tests.** `TestLongerRouteReplacesTheShortestRoundTrip` failed without the fix. `TestOwnQueueDoesNotRaiseTheShortestRoundTrip` holds the exception.
