# The API's and the Go client's other places with a known mistake

A model compared each place that a tester had named with the code, the tests and the journal. It ran no new reproduction for this list.

| Bug | Place | State |
|---|---|---|
| API-2 | A follower's older blocks | The node compares the balance's block hash, whichever replica answers. No follower was run. |
| API-5 | `/v1/ledger/transactions`, a wait by id | `TestRepeatedFinalTransactionIsNotPending` covers both. |
| API-6 | A preflight's quote, a lagging node's wallet | Both have a test in API-6's entry. |
| API-7 | The topic `candles`, orders with details | `TestBackfillingNodeMarksItsValues`, `TestBackfillingNodeMarksOrderDetailsAndCallsNoKeyUnused` |
| API-7 | `is_unused` after pruning | Unchanged. A trade-only key whose own orders are all pruned counts as unused, as api.md says. That gives a needless error, and no false success. |
| API-7 | A `portfolio` topic's refresh after a backfill | Not reproduced. The partial value is marked. |
| API-11 | The metric, `findProgressInHistory` | Both read the corrected coverage. Neither has its own test. |
| LEADS-1 | `ConfirmSubmitted`, the market maker's `cancelQuotes` | `TestWaitAllFinalReportsARejectionAfterConfirmSubmitted`. `cancelQuotes` returns a late failure of its cancel-all. |
| LEADS-3 | A timeout names the withdrawal | The grant is one transaction. |
| LEADS-7 | A revoked or expired grant | See [CLIENT-140](CLIENT-140-expired-key-cancels-nothing.md). |
| RECORD-2 | A postponed outcome | `advanceHead` resets every unsent stage. |
| RECORD-6 | Grants and revocations | Both read a live and current node. |
| RECORD-6 | `GetGovernance` | It first reads the signers, which a syncing node refuses. A restart between its two reads was not tried. |
| CLIENT-10 | `WaitIncluded`, fills | `needsConfirmation` and `describeResult` include both. |

The runs at 10,000 orders a second, and old clients after a leader's recovery, remain [untried](KNOWN-unexplained-runs.md).
