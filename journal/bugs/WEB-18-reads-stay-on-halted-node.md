# WEB-18: reads stayed on a halted node

A model that tested the TypeScript fixes left it as a lead.

- **How it showed.** A node that has halted for an upgrade or a divergence answered with its frozen state and no mark, while the other nodes continued. Both clients leave a node only for an error or for `stale`.
- **Cause.** Only a live node could be stale.
- **Fix.** Such a node marks its responses `stale`. A halt for a theft does not, because every honest node has stopped at that block, and clients would otherwise move to a thief's node.
- **Cost.** None measured. A client that lists only that node gets the same values with the mark. A halted node of c6e7c95 has no mark.
- **Test.** `internal/node/server`, `TestResponsesOfAHaltedNodeAreStaleUnlessATheftHasHaltedEveryNode`. The last test of `web/e2e/faults.test.ts` reads from nodes that a theft has halted.

A probe of `/v1/status` from the client was rejected: it costs a request for each period in each client, and leaves the answer itself unmarked.
