# NODE-24: a node whose endpoint is down goes live in the past

- **Found by:** a model that tested the fixes of the signer node.
- **How it showed:** All nodes restarted at ledger height 73. The one whose endpoint refused connections went live at 15 or 22, and served balances and
  attestations (N3).
- **Cause:** Once every endpoint had failed, the first head of any peer fixed the start height, also that of a syncing peer.
- **Fix:** The node waits for an attestation from one of its routes, which only a live node sends, and for a signed header that makes the attested block final.
  A new field in the peers' status would have broken the protocol with c6e7c95.
- **Cost:** Such a node signs up to 1.5 s later.
- **Test:** `TestNodeWithoutAnEndpointTakesItsStartHeightOnlyFromALiveRoute`.
