# PEAK-701: A Go call never returned, although its transaction was final

**Found by:** A model that ran makers while replicas, signers and gateways failed, on a ledger that kept its blocks for 20 s.

**How it showed:** 14 and 138 calls were still open 20 s after the load. 12 and 105 of them were final.

**Cause:** Overloaded gateways declined the repetitions of a ladder that a block already had, so the client signed a no-op for its number. Once the ledger had pruned that block, it could not say whether the no-op had consumed the number,
and each gateway dropped it. The client repeated the no-op for ever, and meanwhile never sent the ladder, whose outcome the gateways had. TypeScript did the same, but its call ended as unconfirmed after 30 s.

**Fix:**

- A gateway ends such a wait with `history_unavailable`. For a gateway of 699c950e, which only drops it, the clients infer that from a later final number of the lane.
- Both clients then send the transaction beside its no-op, and either decides the call. If neither does, a Go call ends as unconfirmed 30 s later. A no-op that no call needs is no longer repeated.
- A trader stream answers the repetition of a transaction in one of its recent blocks without credit, as it did for one that it holds. That is the usual reason for such a no-op.

**What remains:** A repetition needs credit over HTTP, or once its block has left the gateway's index of at most 32. It makes work for the ledger, so a free one would let a client fill the queue with old transactions.
That may explain 73 ladders that once reached their timeout of 60 s in an overload, which did not repeat. With only gateways of 699c950e, a Go call still waits for its context over HTTP, or if its lane has no later final call ([PACE-700](PACE-700-dropped-no-op-over-http.md)).

**Tests:** The last three cases of `testdata/client/delivery/failures.txt`, `TestMissingHistoryIsReportedAfterAnUnresolvedNoOp`, `TestRepetitionWithANumberFromAPrunedBlockEndsForLackOfHistory` and `TestRepetitionOfAnIncludedOrderNeedsNoCredit`.
The tester's script, which had failed in both of its runs, passed.
