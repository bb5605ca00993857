# CLIENT-120: After a failover, a Go stream yielded a stale node's old book

**Found by:** A model that tested the clients with gateways that had lost the ledger.

**How it showed:** The first gateway stopped while the second was cut off. After the book of block 8, `Subscribe` yielded that of block 5, although the third gateway was current (C8).

**Cause:** A snapshot ignores the cursor and has no `stale` field. The client judged the node only a second after it had subscribed.

**Fix:** It reads the status first. It skips a node that is not current if another is, or if that node is below a height that the stream has yielded.
A current node is never skipped, so a false height cannot block a stream.

**Cost:** One status request for each connection.

**Test:** `TestStreamYieldsNoOutdatedSnapshotOfAStaleNode` fails without the fix.
