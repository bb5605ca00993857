# The Binance-compatible connector

Bots use CCXT, and none could connect. A third signing client would repeat the hardest code of the other two, so `kaldera connect` translates Binance's API
to the Go client. A prototype that passed every read to a node served CCXT, but with forks in 25% of the blocks, 20 of 50 market orders changed their trade ids
and 7 their cost. Binance's API cannot take anything back.

## Final state

| Question | Options | Choice |
|---|---|---|
| Where do orders and fills come from? | Filter a node's answers, or keep a store | A store of final blocks. A node shows only the head's open orders, and knows no client order id. |
| When is an update final? | The account topic's own `final_height`; the height of the `blocks` topic; that topic's hashes | The hashes. A quiet topic reports only every fourth block. After a reconnection, `blocks` can overtake the account's rollback, so a height would finalize an orphan. |
| Balances | Add up the events, or read each block's | Read, and publish once that hash is final. Bonds, fee claims and account fees have no account event, and holds would repeat the exchange's rounding. |
| A stop longer than the stream's 256 blocks | | Read the open orders, wait until that block is final, and replay the history up to it. An order that pruned history may hide stays unknown. |

## At most once

An order is synced to disk before it is sent. The hard part is to say, after a crash, that a pending order never executed: a gateway may hold its transaction for an hour.

| Option | Why not |
|---|---|
| Wait some blocks | No number is safe. |
| A deadline on the order | It also ends the order once it rests. |
| Store each transaction's id, and call `SettleTransaction` | One more sync for each transaction, under the Sender's mutex, and a remote node then needs the network id. |
| One no-op after the restart | It takes the first free sequence number, and so lets the held transactions behind it execute. |
| **Store a bound on the sequence numbers** | Chosen first, and since [replaced by a window](#orders-that-no-reachable-node-knows). One sync for 32 transactions. A restart consumes every number below the bound, and then decides all pending orders at once. |

These were decided by reasoning, and only the chosen designs were built.

## A lost directory

Only the directory held the client ids, so a repeated order executed again after its loss or a restore (CONNECT-1). These were also decided by reasoning.

| Option | Why not |
|---|---|
| Refuse client ids once the key's sequence number shows that the directory is behind | It would never accept one again, so a container without a volume would need a new key at each start. |
| An ascending id with 16 bits of the client id's hash | With 10,000 earlier orders, 14% of the new ids would be called duplicates. |
| Ask a node for each order | One more request for each order, within a rate limit of 200 a second. |
| **The order id is a hash of the key and the client id** | Chosen. The store already loads the account's orders from the history, and now recognizes them. It takes no order before it has all outcomes of earlier processes. |

Order ids no longer ascend, so `allOrders` starts at the creation of the order that `orderId` names, and refuses an unknown one. With 51.6 bits and a million stored orders,
one new id in three billion is wrongly called a duplicate. An id is remembered as long as its order: in a new directory, the last 500,000 closed orders that the nodes retain.

A rejected order's repetition now has the same order id, which brought two races. The rejection's event could close the repetition, so a rejection now waits until the store has
passed its block. The client's late result could too, so it names its attempt.

## Orders that no reachable node knows

A lost directory also lost the bound on the sequence numbers, and 32 more no-ops only covered the common case (CONNECT-2). A copy of a running connector's directory looks exactly like a crash, so no bound that
is written while the process runs can be trusted. Only the last option was built.

| Option | Why not |
|---|---|
| Raise the key's authority version, which voids all its transactions at once | An EVM chain has no such version. |
| A rule that refuses a used order id | The state would keep every id for ever. |
| Let each transaction expire, and wait that long at a start | A short expiry fails orders under load, and a long one delays every start after a crash. |
| **A fixed window above the final sequence numbers** | Chosen. The chain alone then bounds what an earlier process can have signed. |

A start sends one no-op, whose number no lagging node can understate, and then consumes the window: 1,024 numbers, or 32 on an EVM chain. Two cases need no second round. The no-op was the key's first
transaction, which no order can be. Or it is below the bound that the last clean stop saved, which any later process would have consumed. That deleted the sync for every 32 transactions.

The price is a lower rate of transactions, so that the window does not fill. By computation, a request under load waits up to 23 ms for others in `standard`, and 2 ms in `fast` as before.

## Measurements

`go test -run - -bench . ./internal/connect` has both benchmarks. Two nodes, the ledger, the connector and the load shared 10 CPUs of a busy machine.

An order's latency without the waits for blocks, in ms, from three alternating runs of 150 orders:

| Design | Added to the Go client's p50 | Added to its p99 |
|---|---|---|
| The response also waits for the sync of the final block | 2.2, 2.0, 3.8 | 4.1, 3.7, 12.6 |
| **Only the stream waits for it** | 1.6, 1.6, 2.1 | 2.4, 1.8, 1.9 |

That sync was needless for a response, because a replay reaches the same decision. The stream keeps it, so that a restart repeats no fill. A lookup takes 0.4 ms.

Scheduled orders for 15 s, each its own request, all of which became final and reached the user data stream:

| Orders a second | Blocks | Requests | p50 | p99 |
|---|---|---|---|---|
| 2,000 | 250 ms | HTTP | 0.68 s | 0.79 to 0.80 s, in three runs |
| 2,000 | 3 s | One WebSocket | 7.9 s | 9.3 to 9.4 s, in two runs |

Finality alone takes two to three intervals. Loads of 6,000 to 8,000 a second on one WebSocket failed, with a load average of 20 to 55: requests were refused as busy or too old.
A profile showed waits for the store's mutex, so updates are now prepared outside it, and a socket's signatures are verified in parallel. Neither change was measured by itself, and the limit is unknown.

The load average was about 20 in the tables' runs. At 93, the Go client's own p50 rose from about 4.4 to 15.3 ms, and the connector added 6.3 ms to it and 9.6 ms to the p99.
Both loads of 2,000 a second still completed, with a p99 of 0.95 s and 10.6 s.

On 14 idle cores, three runs of 86ef5dfa added 1.7, 1.9 and 1.9 ms to the p50, and at most 4.2 ms to the p99. All 30,000 orders of each load completed, with a p99 of 0.81 s and 9.4 s.

## Independent test

The unmodified CCXT package ran against real processes, on the simulated ledger and on geth.

| Defect | Cause | Fix |
|---|---|---|
| With two connectors on one account, 31 of 400 orders got a wrong answer, such as the other connector's order. | Ids came from the clock's millisecond. | Random ids, with which the same run had none. They are now hashes that include the key. |
| `editOrder` from a stop to a limit order succeeded, but the new order was a stop and did not trade. | The exchange's replace keeps the old stop. | Refused. A cancel and an order in one transaction would not be atomic. |
| After a restore of an older directory, a client order id executed twice. | Only the directory holds the ids. | [Order ids are hashes of the client ids](#a-lost-directory). |

These gave right answers: a market without decimals that was listed, opened and delisted during the run; an IOC stop that triggered; four SIGKILLs during an order, each followed by the same client id;
the owner's swap and transfer; and on geth a trade-only key and a wallet's key, each across a SIGKILL. Two connectors with one key refused some orders as safe to repeat. Evictions were not run.

A second test used CCXT on devnets of both profiles, with forks in 15% of the blocks. In `fast`, a connector without its directory refused the repetitions of all 2,500 orders. In single runs, the process's start and its
first order took 2.1 s after a clean stop and 2.7 s after a SIGKILL, and 20 s and 27 s in `standard`. On geth without relay fees they took 7 s and 9 s.

Pages by `orderId` listed every order. CCXT's `paginate` continues a millisecond beyond each page, so with pages of 500 it missed 29 of 2,501 orders, and 115 of 2,504 once a new directory
had given them their blocks' times (CONNECT-3). A shorter page would end other clients' loops early, CCXT cuts a longer one, and distinct times would be false. So the printed
configuration raises the limit at which CCXT cuts, and a limit above Binance's maximum lets a page of orders or fills end with a whole millisecond. Other clients' pages are unchanged.
The burst was not repeated. Public trades keep Binance's page sizes, so `paginate` can skip some of those.
