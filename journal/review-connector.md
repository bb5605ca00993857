# An independent test of the connector's fixes

A model that had written none of them tested the fixes of REPORT-1, BOT-1 to 7, BOT-9 to 19, CONNECT-4, CONNECT-300 and CONNECT-301.
It ran a ledger or geth, the nodes and the connectors as separate processes, with CCXT 4.5.92 for JavaScript, and compared with 699c950e.

## What broke

| Bug | Relation to the fixes | State |
|---|---|---|
| [BOT-30](bugs/BOT-30-pruned-orders-preferred.md) | Caused by BOT-12's: 699c950e stayed with its complete first node | Fixed |
| [BOT-34](bugs/BOT-34-history-of-another-network.md) | Caused by BOT-12's | Fixed |
| [BOT-31](bugs/BOT-31-reader-adopts-switch.md) | Caused by that of BOT-2 and 4 | Fixed for a kept directory; the rest is CONNECT-401 |
| [BOT-32](bugs/BOT-32-late-order-after-restart.md), [BOT-33](bugs/BOT-33-order-signed-after-timeout.md) | Left by BOT-3's | Fixed |
| After a run with `--cancel-after 0` and a lost or restored directory, a start with a period sets no switch before its next order | Left by BOT-2's | Open, with a warning (CONNECT-401). Setting one could cancel another connector's stops. |
| A module that was saved from 699c950e still buys 30 KAL for a cost of 30 COIN | Left by REPORT-1's | Open until the module is saved again. Its request equals that of a valid order. |

## What held

- The original scripts of these bugs pass. CONNECT-4 has none: `paginate` returned each of 12,500 trades, fills and orders, in both directions.
- A saved module and a directory of 699c950e, on a network of that release, went through an upgrade, a downgrade and a second upgrade after a kill. The client id stayed a duplicate, the orders stayed open, and each fill was streamed once.
- Of 198 calls with CCXT's parameters, those that are newly refused pass a parameter that the connector used to ignore, such as `until` in `fetchMyTradesWs` or `type` in `fetchBalanceWs`.
  By reading, Freqtrade (f374f4cd6) and Hummingbot (3351adad0a) send none of them for spot trading, and Freqtrade passes no price with a market order.
- 1,648 first orders, after 12 starts and 12 idle periods, succeeded beside eight busy loops on four CPUs. So did first bursts of 3,000, and of 300 on geth.
- The switch was right in 14 of 18 combinations of a clean stop or a kill, a kept, lost or restored directory, and the period before and after. The other four are the open row above.
  That ran under rules version 6, and under version 5 with 699c950e as the first process.
- With a quarter of the blocks forking and three restarts of a node, the streams of trades, fills and candles equalled the reads for 164 fills, and no socket closed.
- On geth, a kill with orders in flight and a lost directory left exactly 100 orders for 100 client ids.

The fixes weakened no existing test. They changed one comment and split one helper.

## Not tried

The Python module, Freqtrade and Hummingbot were not run. Neither were EVM reorgs, the profile `standard`, a node that withholds credit, or 80 feeds against a rate limit.
By reading, each list of trades or candles with a bound waits about 4 s if one node is down and all others have pruned some fills.
