# WEB-201: a reconnection yielded the previous node's book as current

**Found by:** A model that read the fix of CLIENT-130, which caused it.

**How it showed:** In a unit test, a stream left a stale node for a current one whose probe timed out. That node's first status removed the mark, so `watchOrderBook` yielded the old node's book without `stale`.
In one run with real nodes it did not show, because the new node confirmed the book's subscription before it sent its status.

**Cause:** A change of the mark repeats each topic's last position, and `#closeSocket` kept those positions. So did `cursor_expired`, when a node skipped blocks.

**Fix:** Both discard them.

**Cost:** None.

**Test:** "a book from before a ... is not yielded as current" in `stream.test.ts` fails without the fix.
