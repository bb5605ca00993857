# WEB-84: a stream whose cursor was far above the head stayed silent

**Found by:** A model that tested the clients.

**How it showed:** With a cursor at block 1,000,000 and three live nodes, the iterator had no event and no error in 45 s. This broke C8.

**Cause:** Every `behind` caused a reconnection.

**Fix:** The connection also compares the cursor with the nodes' heads. If current nodes are over 20 blocks below it, the iterator throws `cursor_expired`, as it now does in that script.

**Cost:** One status read from each node after a `behind`.

**Test:** "a cursor far above the head of 3 current nodes ends the stream" in `stream.test.ts`, which fails without the fix.
