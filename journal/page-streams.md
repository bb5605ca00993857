# What an open page costs a gateway

## Problem

The page read every panel again after every block: 394 requests in 20 blocks on an idle Trade view. A script that sent 16 of
those requests a block cost the node about 3 ms for each page. With 40,000 pages on six two-core gateways, that computes to 20 s of
CPU for each 3 s block.

## Options

| Option | Result |
|---|---|
| Read less often | Not built. The cost falls only as fast as the prices age. |
| Follow `trades:MARKET`, and compute tickers and candles in the page | Not built. That topic carries every trade, so at 10,000 operations a second each page would get hundreds of kilobytes a block. |
| Topics that send a whole value of bounded size: `status`, `rules` and `overview:MARKET` | Chosen for market data. The node reads and encodes each once, and a fork needs no special case. |
| Apply the account's events to the page's lists | Not built. Paging, forks and finality would be implemented a second time. |
| Read an account again when its topic has an update | Chosen for accounts. A response with a record that is not final is read once more when that record's block is final. |

The page never marks a record final by comparing heights, because the record may belong to an abandoned branch.

## Results

Four-node devnets with demo traffic and 3 s blocks, on a shared 32-core machine with a load average of 50 to 90. The old code is that of 4d932fe.
Each cell has three runs or three windows of five blocks.

| Measure | Old | New |
|---|---|---|
| Requests of an idle Trade view in 20 blocks, in Chromium | 394, 394, 394 | 0, 3, 2 |
| Node CPU for each page and block, in µs | 3,400, 3,280, 2,820 | 96, 92, 103 |
| Payload bytes for each page and block | 28,800, 28,900, 28,900 | 9,600, 9,300, 9,100 |

The last two rows come from a script, not a browser: 200 old pages and 5,000 new ones, with empty accounts, less the idle node's CPU.
The two chosen changes were not measured apart. Of the script's 16 old requests, the topics replace eight and the account's updates eight.

At these figures 6,700 pages take 0.65 s of CPU a block and 170 Mbit/s. 25,000 would take 620 Mbit/s, so the link is the next limit.
The overview repeats all 20 trades in each block; sending only new ones would help a quiet market, but not a busy one.

## What it costs

- The benchmark of an order is the median of 20 trades, not 40.
- The stream has 50 levels. More take one read a block, but only while the user groups or extends the book, or enters an order that needs them.
- The account's topic omits transfers between wallets, bonds and grants. If another program causes one, the page can show it up to a minute late.

## Wrong guesses

- *An average price belongs to the height of its inclusion.* The first browser test with a `split` fork showed "0.000 filled at an average
  price of 1.000": both branches included the order at the same height. The page now reads the price again after each fork.
- *A restarted node without a ledger stays in the syncing state.* A test relied on that, and passed only because polling caught the two seconds
  before the node synced from its peers. It now pauses the peers.
