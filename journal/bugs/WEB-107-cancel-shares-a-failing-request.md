# WEB-107: a cancel's result waited for superseded records in its request

**Found by:** A model that tested API-61's fix, which caused it.

**How it showed:** In WEB-106's case, a pruned node answered three requests of the cancel and 59 records with 502. The call returned 10 s after the cancel had executed.

**Cause:** The node fails a whole request until the ledger has answered for each consumed sequence number, and the client repeated the same batch.

**Fix:** After that failure, its other transactions share no request with an urgent one. With both fixes and blocks of 3 s, the call took 1.4 to 3.9 s in six runs.
The node cannot omit the undecided records instead, because a first line lists every transaction.

**Cost:** One more request. The records themselves fail after 18 to 39 s, against 18 to 20 s with nodes of 4ae1d09.

**Test:** "a cancel does not share the status 502 of a superseded record" in `resumed-records.test.ts` fails without the fix.
