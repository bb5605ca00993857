# CONNECT-401: a connector without its records cannot tell whose orders are open

**Found by:** A model that tested the connector's fixes. It is what remains of [BOT-31](BOT-31-reader-adopts-switch.md) and [BOT-50](BOT-50-closed-orders-adopt-switch.md).

**How it shows:** An account has two connectors, and one loses its directory. It takes the other's open orders for its own, and renews or removes their dead-man switch.

**Cause:** Neither the exchange's state nor a node's history links an open order to the key that placed it. An order's `placed` has a block and no transaction, and transactions are indexed only by id.

**Fix, in part:** Since 0.5.0 a history records each block in which a trade-only key has acted. The list of open orders now takes `trade_key`, and omits an order if that key did not act in the order's block and another granted key did.
The second condition proves that the history has such records of the block. A connector without its records asks for that list if the account has several keys, and adopts the switch only if an order remains.

**Cost:** One request for each 200 open orders at such a start, for at most 5 s. No new table and no write.

**What remains:** Without a proof the connector adopts the switch as before, so that a live bot keeps its orders. That is so if both keys acted in one block, if the other key is revoked or is the account's own, for an amended order or a triggered stop, and with a pruned history or a node of 0.5.0.
The list shows only that a key has not placed an order, so a start still sets no missing switch.

These options were compared by reasoning, and none was built.

| Option | Why not |
|---|---|
| Adopt no switch without proof | The usual account has one connector. After a lost directory its live bot's orders would be cancelled, which was BOT-2. |
| A tag of the key in the order id | Eight bits still confuse 1 pair of keys in 256, and make [CONNECT-402](CONNECT-402-order-id-collision.md) 256 times as frequent. 0.5.0's ids have no tag, and that release would not recognize tagged ones as duplicates. |
| A tag in the milliseconds of the switch's deadline | It names the last key that renewed the switch, not the keys with open orders. |
| An index from each order to its transaction | It is exact while the nodes retain that transaction, but it is a new table with a write for every order, and a new field of the API. |

**Test:** `TestLostDirectoryAdoptsTheSwitchOnlyForAnOrderOfItsKey`, which was the expected failure, and `TestExpectedFailureConnectorWithoutOrdersKeepsTheSwitchOfARevokedKey`.
As processes, with 450 orders of the other key, the switch was removed before the fix and stays after it.
