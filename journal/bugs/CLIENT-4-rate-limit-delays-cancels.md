# CLIENT-4: A bot above its rate limit could not cancel for a minute

**Found by:** A model that tested the trader's write path.

**How it showed:** It placed 400 orders a second against a limit of 200.

**Cause:** Every order got a sequence number at once, and a shed one needed a no-op that cost as much.

**Fix:** For 30 s after a rate limit, at most 100 unsent orders have a number. The others wait without one, for up to 10 s. In one run of the same load, the slowest cancel-all took 3 s.

**Cost:** A cancel can overtake an order whose call has not returned.

**Tests:** `TestRateLimitLeavesFewOrdersBeforeACancel`.
