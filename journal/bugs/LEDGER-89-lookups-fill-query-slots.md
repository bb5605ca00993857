# LEDGER-89: lookups during an index rebuild held every query slot

**Found** by a model that read the ledger's fixes; another reproduced it. A read-only `index/` prolonged the rebuild, and 200 connections polled
transactions. 5 of 12 account queries from the same address got 429 or took over 3 s. Without the polls, none of 108 did.

**Cause.** A lookup waited 10 s for the index while it held one of the 128 query slots. A list of transfers did so with a slot that forks and statistics need.

**Fix.** While the index is closed or over 8 blocks behind, at most 32 requests wait for it, and the others get 503 at once. A list of transfers waits before it takes its slot.
The same case then had no late query among 108.

**Cost.** Beyond 32 at once, a lookup gets 503 also during a short rebuild.

**Tests.** `TestFewLookupsWaitForARebuildAndHoldNoSlotOfTheCostlyQueries`.
