# NODE-9: a candidate stops payouts through the signers' relay

- **Found by:** a model that tested the signer node.
- **How it showed:** While a candidate sent relay calls within their budget, 500 withdrawals stayed unpaid for 44 blocks.
- **Cause:** Relayed submissions carried the node's credential. The relay admitted 1.1 MB/s, but the ledger gives a signer precedence for 256 KiB/s, so the
  node's own batch queued behind them.
- **Fix:** Only elected peers' submissions carry the credential, within a shared and a reserved quota that add up to under half of the ledger's. The rest go
  without it. An unelected peer's calls use only its reserved budget.
- **Cost:** Relayed batches beyond the quota wait like any public submission. An unelected peer gets two calls a second, after a burst of 15.
- **Test:** `TestFloodingPeerUsesNeitherTheNodesPrecedenceNorAnotherPeers`.
