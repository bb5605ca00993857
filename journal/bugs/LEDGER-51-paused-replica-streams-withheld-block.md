# LEDGER-51: a paused replica streamed the block that the head check withheld

- **Found by:** a model that tested the fix of LEDGER-41.
- **How it showed:** A follower with an open stream was paused for 11 s while the signers stopped the leader. It then sent a block that was never published, at a height where another is final.
- **Cause:** The stream confirmed the leadership only when it opened, and took the end of its own 10 s for the end of the leader's check.
- **Fix:** A waiting stream confirms the leadership before each look at the check, as a new request does.
- **Cost:** None on a healthy replica, which always has a recent confirmation.
- **Test:** `TestPausedReplicaStreamsNoBlockWhenItsHeadCheckExpires`.
