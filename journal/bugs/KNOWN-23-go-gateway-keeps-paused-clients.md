# KNOWN-23: A gateway kept Go clients while refusing seven of eight orders

**Found by:** A model's earlier review, recorded in the journal.

**How it showed:** It admitted one order before each eighth pause.

**Cause:** One admission reset the count of pauses.

**Fix:** The count is reset only by as many admissions as pauses.

**Cost:** Clients leave a gateway that pauses most of their requests, also an honest one.

**Tests:** `TestOrdersLeaveANodeThatAdmitsOneAfterEachSeriesOfPauses`.
