# SIGNER-1: Signers that posted in every block sent no heartbeat

**Found by:** A model that tested the signers of 699c950e.

**How it showed:** In `fast`, with a round trip to the ledger above one interval, settlement showed `stalled` after 75 s and the price became stale, although every node was current.

**Cause:** A heartbeat waited while a post was in progress, and the next post always started first.

**Fix:** A heartbeat may start in the step in which a post has finished, so it waits for one post at most. That also holds for replaced keys.

**Tests:** `TestNodeThatPostsInEveryBlockSendsHeartbeats` counts 0 heartbeats without the fix. My first version, with one isolated node, passed without it, because that node had no reason to post. Both of the tester's scripts pass.
