# KNOWN-15: one faulty signer stops signers that reach the ledger through peers

- **Found by:** the project's journal.
- **How it showed:** Payouts stopped while a signer claimed a hop count of 0 and dropped calls, or announced blocks and withheld them.
- **Cause:** Forwarded calls went only to the peer that claimed to be nearest. An announced height kept unelected peers from being sources.
- **Fix:** A forwarded call also goes to the node's own source. A peer that supplies no announced block for an interval no longer excludes unelected peers,
  until the own stream advances. Still open: a node cannot connect to an operator that registered in a block that it lacks.
- **Cost:** Up to two copies of a call at each hop, after a failure.
- **Test:** `TestForwardedCallAlsoReachesTheSourceBesideAFailedPeerThatClaimsToBeNearer`, `TestElectedPeerThatOnlyAnnouncesDoesNotExcludeAnUnelectedSource`.
