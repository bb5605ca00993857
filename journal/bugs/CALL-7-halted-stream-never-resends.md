# CALL-7: a halted node never resent a dropped wallet transfer

**Found by:** A model that tested 699c950e.

**How it showed:** After a theft and a fork, 5 of 20 transfers ended as unconfirmed (C1).

**Cause:** A halted node sees no blocks, so it kept them in the stage `mempool`. Only HTTP made a repetition replace the held entry.

**Fix:** The stream sets `ReplacesHeld` under the same condition.

**Cost:** None.

**Test:** `TestHaltedNodeResendsATransactionThatIsRepeatedOnAStream`.
