# CLIENT-800 and CLIENT-801: with the network id that follows a handover, a connector executed a client order id twice

**Found** by a model that tested the clients. The operators replaced the producer key, and the trader restarted the connector with `current_key_network_id`.
It opened an empty store (CLIENT-800, also in 0.5.0), and no node qualified for the longest history (CLIENT-801, from BOT-34's fix). If the first node had pruned an order, its repetition sold a second time.

**Cause.** A network has one id for each producer key. The store was named after the id that the user gave, and the history nodes' first id was compared with that.

**Fix.** A store is named after the hash of the nodes' descriptor, which is the first id. If a directory with the given id exists, as 0.5.0 may have left it, that one is used. History nodes are compared by their genesis hash.

**Limits.** A store that 0.5.0 has named after a later id was found only with that id, until [CLIENT-821](CLIENT-821-store-of-an-earlier-handover.md). A dishonest node can serve a descriptor with the later key, which has the effect of a lost directory.

**Tests.** `TestStoreIsFoundWithTheNetworkIDThatFollowsAHandover` and `TestHistoryNodeIsSelectedWithTheNetworkIDThatFollowsAHandover`. Both of the tester's scripts pass.
