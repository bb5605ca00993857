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
