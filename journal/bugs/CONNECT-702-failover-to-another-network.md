# CONNECT-702: after a failover to a node of another network, a fill was lost for good

**Found by:** A model that tested the clients' fixes. 699c950e has it too. It is what remained of [BOT-34](BOT-34-history-of-another-network.md).

**How it showed:** The second `--node` served another network, and the first was unreachable for 15 s. The balance was 0, and `myTrades` lacked a fill even after a restart with only the right node (K3, K11, C18).

**Cause:** The Go client checked the network only in `GetNetwork`, preflights and submissions. The connector stored the other network's block as its position.

**Fix:** With `WithNetworkID`, a node serves a read or a subscription only once its status or network has shown that network. Each stream connection and each failed connection repeats the check.
A call fails with `ErrOtherExchange` if every node serves another network. After a handover the id can differ from the one in a status, so the verified genesis hash decides.
The TypeScript client already checked each node.

**Cost:** One status request before the first read from a further node, and after a failed connection. A client without a network id checks nothing, as in TypeScript. The connector reads with the id of the network that it has connected to.
A directory that already has a foreign position must be deleted.

**Test:** `TestNodeOfAnotherNetworkAnswersNoReadOrSubscription` and `TestConnectorWithoutANetworkIDReadsNothingOfAnotherNetwork`.
