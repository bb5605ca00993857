# OPS-60: `operator status` through a gateway called every signer disconnected

- **Found by:** a model that tested a network with gateways.
- **How it showed:** A healthy signer had the finding `disconnected`, and `--until signer` never returned.
- **Cause:** `examinePeers` read the answering node's lack of peers as a fault, but a gateway never has any.
- **Fix:** Only a node with an operator's signing key gives that finding.
- **Cost:** A gateway cannot show that a signer lacks peers.
- **Test:** `TestGatewayShowsNoSignerAsDisconnected`.
