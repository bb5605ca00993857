# What the page may claim, and which orders it questions

## Problem

The first page showed a green "Final" for a withdrawal that custody could not pay, and "Waiting for the next block" while its
node was dead. It compared a price only with the best opposite quote, so an empty book or one stray ask passed. Behind a proxy
without WebSockets it said "Live" and never loaded the book.

## Claims

A transaction's stage now comes from the node's lookup, not from having sent it. No answer means "Unknown", and a withdrawal
ends with its payment. "Live" is what remains when no other condition holds.

Heartbeats were a bad source of health: a dead node stays healthy for 60 blocks. Missing signatures and lost connections now
come first. A screenshot then showed the same fault in "Same state hash: 5 of 5", which counted two nodes that had been dead for
over 40 blocks. No test had caught it.

## Order checks

These options were reasoned about, not measured on real traders.

| Benchmark | Weakness | Use |
|---|---|---|
| Best opposite quote | Absent or stray | Always, with the others |
| Last trade | The victim of one stray ask sets it for the next | Rejected |
| Reference price | It lags, so it would question every order after a real move | With under five trades in a day |
| Median of the last 40 trades of a day | Old in an idle market | Always |

A confirmation does not protect a market order, because the exchange centres its band on the best price in the order's block.
If the fair ask is cancelled first, the band moves to the stray one. So the page sends an immediate limit order at the price that
it showed. The cost: history lists that price in place of "Market", and a jump of over 10% leaves the order unfilled.
The ledger cannot tell such an order from any other immediate one, so every immediate order's limit reads "or better".

## Numbers

The page printed `1,500.000` everywhere but read input by the browser's locale. In de-DE, `1,500` withdrew 1.5 COIN, and
the printed `1.500` was refused. The options were reasoned about, not tried on traders.

| Option | Fault |
|---|---|
| A decimal point in every locale | `1.500` must then be accepted, and a German who means 1500 gets 1.5. |
| `Intl.NumberFormat` | Slow, as measured below. The parser would need every locale's digits and groups. |
| The locale's separator, with a point between groups | The count `1.500` would look like an amount that the CLI printed. |
| **The locale's separator, with a narrow space between groups if that is a comma** | The node's sentences need a conversion, which must skip quoted memos. |

Only one shape has two meanings: up to three digits, a separator and three digits. A field accepts it only if the page prints it
for that field's decimals. A property test formats and parses amounts with 0 to 8 decimals in eight locales. A search for raw
numbers found more in percentages, tick sizes, votes, a chart's tabs and the node's sentences; a screenshot found the stall's "49.83%".

## Cover and evidence

Custody led with "Funds held" under "Limit", which both concern only open bids, while bonds covered 11.85% of all coins. The
cover now comes first. The present share would mislead too: an empty exchange shows 100% to the trader whose deposit takes it to
23%. So the form adds the typed amount, and a browser test compares its figure with the node's after the deposit. It costs one read of `/v1/reserves`.

A theft "had no effect" because the history omits it, and the lookup took that absence as an answer. A false heartbeat was
forgotten because health decays to "silent". Both facts were in the replayed state, so the API now reads them there, and the page and
the CLI only print them. The page's own rule for an old agreement moved to the node; it had greyed the badge and kept the word "Agrees".
A later correct heartbeat still replaces a false one, because the state keeps only the last. `kaldera audit` keeps both.

A balance proof after a theft first got a better message under the code `behind`. Its test took 60 s, which showed that the server
waits on that code for a block that never comes. It is now `not_found`.

## Forms

A form was cleared when its transaction had been accepted, which erased what the trader had typed meanwhile. Clearing only an
unchanged amount would still erase the same amount typed again. The form is now cleared when it is sent, and restored after a
failure only if no field was edited, so an old recipient never joins a new amount.

## Market data over HTTP

The book stream has 50 levels and needs a WebSocket. Rather than keep it and add a fallback, the page reads 1,000 levels after
each block, which the node encodes once for all clients. That was 18.5 kB a block on the demo market. Marking levels and finding
self-trades also needs all of the account's orders in the market.

Main-thread CPU for each block, with 600 open orders on a five-node demo devnet. The variants ran at the same time against one
node, for 20 blocks a run, on a heavily loaded machine (`npm --prefix web run bench`).

| Variant, cumulative | ms, each run | Decision |
|---|---|---|
| 979d1d4: 11 levels, no own orders, no notices | 100, 98, 96 | |
| All features, first form | 201, 193, 196 | |
| Reload own orders only after a change | 210 | Kept: no CPU gain, but it saves 91 kB a block for each 500 orders |
| Thousands separators without `toLocaleString` | 141, 141, 139 | Kept |
| A stable catalog and memoized panel data | 134 | Dropped: about 5%, for untracked signal reads |

The guess that parsing the orders was the cost was wrong; number formatting was. The page still takes 1.4 times the CPU of the
first one. An account with a fill in every block reloads its orders in every block.

## Notices behind a full page

The stream has 25 records of a list, and anyone can add refunds and incoming transfers (VENUE-2). If all 25 are newer than the last checked height, the page reads 500, and says so if those are all newer too.
That height rises whenever no notice is open, so an active account does not repeat the read.
