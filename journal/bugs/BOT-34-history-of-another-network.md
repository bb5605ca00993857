# BOT-34: a node of another network supplied the history

**Found by:** A model that tested the connector's fixes before their release.

**How it showed:** The second `--node` served another network. `fetchTrades` with `since` listed that network's trades although the first node was healthy. 699c950e stayed with the first node.

**Cause:** BOT-12's fix read from the first node that answered with a complete history, and a page does not name its network.

**Fix:** A node is a candidate only once it has shown the connector's network id.

**Cost:** One read of each node's network for each process. [CONNECT-702](CONNECT-702-failover-to-another-network.md) covers the failover of reads.

**Test:** `TestNodeOfAnotherNetworkSuppliesNoHistory`.
