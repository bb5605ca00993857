# CALL-2 and CALL-11: Go's wait for finality hid changed results

**Found by:** A model that tested 699c950e.

**How it showed:** After a fork, an IOC order that had returned 10 filled had 4, a placed quote was rejected, and a memo's order rested behind its cancel-all. `WaitAllFinal` returned no error (C23).

**Cause:** It compared only whether each operation was rejected.

**Fix:** Each call keeps a copy of what it returned as settled: statuses, fills, quotes, a swap's amounts and the number of cancelled orders. `ErrResultChanged` reports a difference. An order that was left open, or closed by another transaction, counts as changed only if it has filled less. A cancel that is signed while such a deposit is in no block is also repeated in the deposit's lane.

**Cost:** About 140 bytes for each operation, and a copy of the quotes, until finality.

**Test:** `TestWaitAllFinalReportsEverySettledResultThatHasChanged`, `TestCancelFollowsASignedDepositWhoseOrderItMayOvertake`.

**Nearby, by reading:** Reads after `WaitAllFinal` now reflect the final calls. An outcome whose height the client lowers loses its block hash. A swap's route must lead through `Via`. An order that is declined as far, and whose number another process has used, ends as unconfirmed. Each has a test beside these or in `order_validation_test.go`.
