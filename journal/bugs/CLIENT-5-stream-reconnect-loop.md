# CLIENT-5: Streams reconnected without end after a restart

**Found by:** A model that tested the trader's write path.

**How it showed:** Resuming 100 topics exceeded the rate limit each time.

**Cause:** One limited topic closed the connection, and any message reset the delay.

**Fix:** Only that topic is repeated, after its delay. The reconnection delay is reset once all topics are subscribed.

**Cost:** None.

**Tests:** `TestSubscribeRepeatsARateLimitedTopicOnItsConnection`.
