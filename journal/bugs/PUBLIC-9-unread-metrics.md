# PUBLIC-9: Unread metrics

**Found by:** A model that tested the public interfaces.

**How it showed:** Unread responses made `/metrics` answer 503.

**Cause:** The handler kept its slot while it wrote to the client.

**Fix:** It writes to a buffer.

**Same mistake:** A ledger replica's `/metrics` had no limit at all. It now computes one buffered response at a time (`TestScrapesRunOneAtATimeAndDoNotWaitForReaders`).

**Cost:** One copy of the response.

**Tests:** `TestUnreadResponsesAreBoundedAndFreeTheMetricsHandler`. A later check removed the fix and saw the failure.
