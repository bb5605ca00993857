# CALL-35: a gateway reported `mempool` for a transaction that the ledger did not know

**Found by:** A model that tested the clients' fixes at 81149639.

**How it showed:** `tools/promisecheck/run-local standard` with `SEED=97550847` ended with one violation of `submission-stages`, at block 221.

**State:** Open. It was seen once, its cause is unknown, and it has no test.
