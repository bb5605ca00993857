# CLIENT-801: with the network id that follows a handover, the connector ignored the longest history

**Found by:** A model that tested the clients. The fix of [BOT-34](BOT-34-history-of-another-network.md) caused it, so no release has it.

**How it showed:** With a new store and a pruned first node, a client order id executed twice, although the second node retained it.

**Cause:** The connector compared the id that a node reports, which is always the first, with the user's.

**Fix and tests:** Those of [CLIENT-800](CLIENT-800-connector-with-a-later-network-id.md).
