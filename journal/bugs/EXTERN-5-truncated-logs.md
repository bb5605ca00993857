# EXTERN-5: a lagging backend caused false violations and invalid receipts

**Found by:** A model that tested 699c950e.

**How it showed:** Behind a load balancer with an old backend, the audit reported P3 and P4, and a valid receipt was called invalid.

**Cause:** Such a backend ends a range of `eth_getLogs` at its head, without an error.

**Fix:** The verifier names each block by its hash. The audit waits until the endpoint has a range's last block, and reads each differing height again by hashes.

**Cost:** The verifier makes two requests for each block of a height. If a deriver omitted a deposit, and a load balancer passed just that range to a lagging backend, the audit still missed it.

**Test:** `TestLaggingBackendMakesAProofUnavailableAndNotInvalid`, `TestListLogsFailsForABackendThatStaysBehind` and `TestProofsAndTheAuditNeedOnlyTheNetworkIDAndAnEndpoint`.

The TypeScript verifier also reads each block's logs by its hash. Its test is the case `logsHeadNumber` in `web/client/test/evm.test.ts`.

**Options for the rest,** first rejected unbuilt. A reply is certain only up to its last log, so the question is what follows that.

| Option | Why not |
|---|---|
| Check each later block's bloom filter | One request for each block of a quiet exchange, in place of one for each range. |
| Add a known log of the range's last block to the filter | The filter for deposits needs one with three topics. A heartbeat's has fewer, and an endpoint need not serve a search of all contracts. |
| Ask for the head in the same JSON-RPC batch | A proxy may split or refuse a batch. |
| Compare custody's token balance with the audited sum | It detects a surplus, but minted coins cause one too, and locating it needs old state. |

**Second fix:** The second option works with a log of any contract. The audit reads the receipts of a range's last block by its hash, takes a log with enough topics as a sentinel, and adds its address and topics to each filter.
A reply without that block is refused like one that is too large. Blocks without a sentinel are read singly, and an empty bloom filter saves their receipts. The second reading of differing heights is gone.

**Cost:** The audit needs `eth_getBlockReceipts`, as a deriver does. On a chain with a token transfer in each block, a range takes 6 requests instead of 12, but its replies also hold the logs that match the sentinel.
A quiet local chain takes one or two requests for each block. No public provider was tried.

**Test:** `TestListLogsOfAQuietContractIsCompleteBehindALoadBalancer`, and the case "load balancer" of `TestListLogsIsCompleteDespiteLimitsFailuresAndLag`.
