# Review: the connector's store, tickers and amendments, and the clients' catalog

A model that wrote none of them tested the fixes of CLIENT-800 to CLIENT-806 and CALL-811. It ran a ledger, four nodes, connectors and both clients as separate processes, with the unmodified `ccxt` package.
One fix had caused a new bug. The same model then fixed all five finds, and [another tested those fixes](review-last-client-fixes.md).

| Fix | Test | Result |
|---|---|---|
| CLIENT-800 | Stores of 0.5.0 from before and after a handover, a second handover, and two networks with one directory | Each network has its own store. A second handover hid one: [CLIENT-821](bugs/CLIENT-821-store-of-an-earlier-handover.md). |
| CLIENT-801 | Read only. The genesis hash comes from the node's descriptor. | No find |
| CLIENT-803 | A network without trades, a first node without trading history, and one that backfills | The last failed every ticker, which the fix caused, and streamed a wrong one: [CLIENT-820](bugs/CLIENT-820-market-data-during-a-backfill.md) and [CLIENT-822](bugs/CLIENT-822-streamed-ticker-during-a-backfill.md). |
| CLIENT-802, CLIENT-804, CLIENT-805 | A swap, a deposit's memo and a cancel-all, while a proxy delayed, failed or falsified the catalog | Held. See below. |
| CLIENT-806 | Amendments with forks: after partial fills, three at once, of a stop, while the connector was down, and against a cancel | The stream agreed with `fetchOrder`, but an event's time went back: [CLIENT-823](bugs/CLIENT-823-time-of-an-amendment.md). |
| CALL-811 | A closing by vote | `shutdown` at its end |

A lead of the earlier tester became [CLIENT-824](bugs/CLIENT-824-settlement-without-a-network-id.md).

## A catalog that cannot be read

A Go cancel-all did not wait for the reload, and failed the unsigned deposit. In TypeScript it failed too: that client checks a failed node's network before its next use, and the only node gave no answer to that.
With a network id, TypeScript refused a false market. A Go client that trusts its node adopted the false symbol, and then refused the true one.

## Changed tests

The helper of `memo-orders.test.ts` now loads the network before a listing. Its existing cases keep their assertions. The other tests of these fixes are new.
That of the TypeScript swap shows only that the market was loaded, so the swap through a new token was checked on processes.

## Not tried

An EVM chain, a successor on the same ledger, a pruned node's tickers, and Python's CCXT. A swap still fails while its best route has a listing without a receipt.
