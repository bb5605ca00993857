# CLIENT-824: a connector with remote nodes and no network id never settled an unconfirmed order

**Found** by a model that read the code, and reproduced by another. For 40 s a proxy answered the connector's submissions with `history_unavailable`, while the CLI took the sequence number of a signed order.
After the fault, the order's lookup and `fetchOrders` still answered -1007. With `--trust-node` the order was rejected at once.

Six runs with unaltered answers did not show it, because the client decided the order itself: outages of up to 100 s, a backfilling node, and nodes of 0.5.0.

**Cause.** `SettleTransaction` refuses to work without a network id or trusted nodes, since it also settles payments.

**Fix.** Without an id, the connector trusts its nodes. It sends no payment, and it already took their word for fills, rejections and refusals. With an id nothing changes.

**Test.** `TestConnectorSettlesThroughARemoteNodeWithoutANetworkID`.
