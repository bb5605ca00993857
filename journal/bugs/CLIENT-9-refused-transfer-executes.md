# CLIENT-9: A refused transfer executed later

**Found by:** A model that tested the trader's write path.

**How it showed:** A paused follower held a copy of a transfer that the leader refused for lack of funds, and forwarded it after a top-up.

**Cause:** The client believed a refusal unless it knew of a node with a copy. It cannot know the copies that gateways, mirrors and followers make.

**Fix:** `Sender.applyRefusal`, for both transports, treats every revocable refusal as possibly held. A no-op takes the sequence number, and the call fails once that is final. Without a key it ends as unconfirmed. Reporting unanswered attempts in the refusal was rejected, because no process sees all of them.

**Cost:** Such a refusal takes four blocks and one no-op instead of one round trip. Tests that expected it at once now produce those blocks.

**Tests:** `TestRefusalIsReportedOnlyOnceItsSequenceNumberIsFinallyConsumed`.
