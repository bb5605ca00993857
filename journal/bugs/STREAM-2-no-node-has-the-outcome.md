# STREAM-2: a call never ended while only nodes without a trading history answered

**Found by:** A model that tested an earlier release.

**How it showed:** A gateway died after it had passed an order on. The other node had `api.trading_history = false`, and the client reached it only after the order's block. The call was still open after 50 s, on the stream and over HTTP.

**Cause:** That node cannot describe the outcome, and answers `ledger_unavailable`. Clients repeat a submission after that code for as long as an outage lasts.

**Fix:** The detail of that error now starts with `history_unavailable: `. Unless a node reports the transaction within 30 s, the call ends as unconfirmed in both clients. Its delivery goes on.

**Rejected:** The code `history_unavailable` itself tells existing programs that the node has not taken the transaction. Answering "included, without an outcome" would keep a client from asking a node that has the outcome.

**Cost:** A call also ends as unconfirmed if its only node needs over 30 s to backfill that block.

**Tests:** The last two scripts of `testdata/client/delivery/outcomes.txt`, `TestFailureCodesThatTheMachineActsOn`, `TestResubmissionOfTransactionThatHistoryLacks`, and "a call is unconfirmed if its node lacks the history" in `submission.test.ts`.
