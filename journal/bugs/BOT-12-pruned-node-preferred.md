# BOT-12: a pruned node caused a second execution

**Found by:** A model that tested 699c950e.

**How it showed:** After a lost directory a client id executed twice, and after a downtime a fill was missing, although another listed node had the records.

**Cause:** The connector read the history of whichever node was selected.

**Fix:** It asks every node for its coverage, and reads from one that is complete, or else the longest. That also avoids a node that is restoring. Public trades and candles with a bound do the same. A used key always gets a warning if records are missing.

**Cost:** One read of each node before such a list, and up to 5 s if no complete node answers. Records that only an unreachable node retains are still missed.

**Test:** `TestLostDirectoryIsLoadedFromTheLongestHistory`.
