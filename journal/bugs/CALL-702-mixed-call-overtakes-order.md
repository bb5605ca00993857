# CALL-702: a Go cancel in a call that needs credit overtook an order, and did not fail it

**Found by:** A model that read the clients at 5aca3725.

**How it showed:** `Execute` with a cancel-all and a token transfer was signed before an earlier order that was still reading, and that order then rested. Only a test has shown it.

**Cause:** An urgent call fails the earlier calls that it would undo, and a call with an order waits for them. A call that is neither did nothing, and `ExecuteRequest` never waited.

**Fix:** Every call that is not urgent and can undo another waits for those calls' reads. `ExecuteRequest` now also reports a memo's order that it has overtaken.

**Cost:** Such a call waits for those reads. A cancel by itself still does not.

**Test:** `TestCancelThatNeedsCreditFollowsAnEarlierOrderThatIsReading`.
