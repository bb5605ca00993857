# The history of makers' quotes

**Problem.** A replaced quote took 165 bytes of history: an entry with its owner, transaction id and time, and two index keys. At 400,000 quotes a second that is
5.7 TB a day, and the 8 GiB for orders would last two minutes. History also took 40% of a signer's time, although traders use gateways.

| Option | Verdict |
|---|---|
| Store only the ladder's transaction, and derive each order on a lookup | Not built. Which order a ladder closed, and with what remainder, depends on the state, so a lookup would have to follow the account's ladders and fills from the placement on. |
| Drop quotes that never filled | Not built. A lookup would answer 404 for an order that existed. |
| Compress frames with zstd | Not built. It leaves the 16 bytes of keys, and a lookup would decompress a whole frame. |
| **One entry for the orders that a ladder closes** | Chosen. Ids, sequence numbers and prices are differences. One key covers 128 consecutive ids. The scanner expands the entry, so no query changed. |

`go test ./internal/node/history -run - -bench IndexLadders -cpu 1`, three runs each on a busy machine. A block has 100,000 quotes, of which 74,560 replace an order.
The bytes include the ladders' transactions, their outcomes and the keys.

| | Bytes a replaced quote | ms a block |
|---|---|---|
| An entry for each order | 151.1 | 94, 102, 91 |
| Groups | 15.7 | 32, 36, 36 |

Of the remaining time, 40% copies the events into records, which the streams share. The roofline is one pass over 17 MB of events, about 3 ms.

**What it costs.** A lookup by id decodes a whole group, and searches a second list of keys in each segment. A search for an unused id beside ids that a maker reuses
reads that maker's groups, so it shares the bound of a million skipped orders. An order that `replace_order` closes still takes its own entry.

## Optional history

`api.trading_history = false` drops the trades and the orders, and keeps blocks and funds. We rejected having no store at all: receipts, block hashes and the
operator's own commands need those two classes, and they cost little. The dropped classes are reported as missing, not as pruned, because a ticker with a pruned
history counts as complete and would have shown a volume of 0. The default stays on, because every node serves the page.

## Independent test

The commands of the launch and operator guides worked against signers without a trading history, in the `fast` profile. But their tickers and candles did show a volume of 0 as complete:
they ask for the coverage of no class, which the omission skipped (`TestNodeWithoutTradingHistoryReportsNoVolumeAsComplete`). A statement failed with the advice to retry; its error now names the setting.
