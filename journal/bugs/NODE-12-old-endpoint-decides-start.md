# NODE-12: an endpoint with an old head decides when a node goes live

- **Found by:** a model that read the code; a test then reproduced it.
- **How it showed:** One endpoint reported height 1 at once, and the other height 5 after 3 s, as during an election. The start height became 1 (N3), and the
  answers were not `stale`.
- **Cause:** The start height was fixed 1 s after the first answer.
- **Fix:** The replay starts at the first answer, but the node keeps syncing until every endpoint has answered or failed. If only outdated endpoints answer,
  nothing shows the node that they are.
- **Cost:** With a silent entry in `ledger.urls`, a node signs 5 s after its start, instead of 1 s.
- **Test:** `TestEndpointWithAnOldHeadDoesNotDecideTheStartHeight`.
