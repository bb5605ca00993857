# READ-9: a subscription ended when its node caught up by a snapshot

**Found by:** A model that tested 699c950e.

**How it showed:** The iteration ended with `cursor_expired`, although the same cursor then worked on the same node (A12, C8).

**Cause:** The hub reported every gap with that code, also to value topics.

**Fix:** Event topics get `behind`, after which both clients subscribe again. Value topics continue.

**Cost:** None.

**Test:** `TestSkippedBlockEndsSubscriptions`, `TestSkippedBlockKeepsValueTopics`.
