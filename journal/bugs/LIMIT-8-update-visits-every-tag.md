# LIMIT-8: each update of a trader stream visited every open tag

**Found by:** A model that tested 699c950e, as a lead.

**How it showed:** One address with 200,000 JSON tags took both cores of a gateway, and other traders' p99 rose from 0.4 to 2.1 s (A11).

**Cause:** `Session.buildUpdate` visited every tag at each wake, and formatted a refusal for each that lacked one of the client's 1,024 waits. Each submission, line and refusal is a wake.

**Fix:** A wait that changes puts itself on a list, and an update between blocks visits only that list. The session keeps the sums that its credit needs. Tags that lack a wait form a queue, whose first refusal ends the attempt.

**Cost:** A new head, and at most twice a heartbeat any other wake, still visits every tag. The forwarder reports no change of a transaction that another request has added, so its repetition learns of the stage `mempool` only then.

**Rejected:** A pause between the updates of a large session. It would delay the outcomes of makers, whose sessions are the large ones.

**Test:** `TestUpdateBetweenBlocksVisitsOnlyChangedTags`, and the case `FlagJSON,open tags` of `BenchmarkIsolation`.
