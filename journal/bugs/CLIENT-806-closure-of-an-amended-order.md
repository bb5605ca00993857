# CLIENT-806: the connector's stream reported an amended order as cancelled, and then as new

**Found** by a model that tested the clients. After the owner changed the price of a bot's order, `watchOrders` yielded `open`, `canceled` and `open` for one id, although K3 calls closures final.

**Cause.** The exchange reports an amendment as a closure with the reason `replaced` and a placement with the same id. The store passed both on.

**Fix.** It merges the two into one report of type `REPLACED`, as for a lower quantity. A replacement with another id is still a closure.

**Test.** `TestAmendmentIsReportedWithoutAClosure`.
