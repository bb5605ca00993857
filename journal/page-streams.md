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
| Read an account again when its topic has an update | Chosen at first, and [replaced](#pushing-the-accounts). A response with a record that is not final is read once more when that record's block is final. |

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

## Wrong guesses

- *An average price belongs to the height of its inclusion.* The first browser test with a `split` fork showed "0.000 filled at an average
  price of 1.000": both branches included the order at the same height. The page now reads the price again after each fork.
- *A restarted node without a ledger stays in the syncing state.* A test relied on that, and passed only because polling caught the two seconds
  before the node synced from its peers. It now pauses the peers.

## Pushing the accounts

With 40,000 withdrawals and 20,000 refunds, 19,774 of the pages' reads failed, and the benchmark did not say why. The runs below give one
two-core virtual machine a sixth of that load: two of twelve shards of `kaldera bench traders --rate 500 --withdraw-all --asks-only --streams`.
That gateway gets all 500 withdrawals that a block pays, not a sixth. Its network tunnel uses the same cores.

Counted by cause, no stream failed. Of 9,656 failed reads, 7,193 had waited a second for the one history worker, and the rest were refused as
overload. One eviction made 3,333 pages read six routes at the same moment. The model even understated the real page, which read again at
finality, every 20 blocks, and when it loaded or reconnected.

| Option | Result |
|---|---|
| A longer queue for reads | Not built. The requests would still compete with cancels, and each page would hold up to six more connections. |
| A topic that watches any route | Not built. A client would choose its size and cost. |
| Value topics of bounded size: `portfolio`, and `history` for the visible list | Chosen. One goroutine reads the accounts of each added, replaced or final block in turn, so a burst costs delay and no error. |
| One topic with all of an account's lists | Not built. It computes to about 60 kB for each block of an active account. |

| Build | Pages' requests | Failed reads | Failed calls | Cancel p99, s | Payment to page, slowest, s | Gateway's CPU, s |
|---|---|---|---|---|---|---|
| 6a1b8a5, which reads | 138,651 | 9,656 | 97 | 4.79 | Not measured | 100 |
| ffa540e, which pushes | 20,049 | 0 | 0 | 3.46 | 2.78 | 98 |
| a77569e, with paid accounts first | 26,716 | 0 | 0 | 3.43 | 1.19 | 85 |
| The same with the timers of bb164d1 | 26,715 | 0 | 0 | 3.42 | 1.25 | 83 |

All but 48 of the remaining requests open the page; the last two rows also count its HTML. Those builds include unrelated savings in the
submission path. The old model did not load the page, so the pushes' own saving of CPU is not separated. Another run of 6a1b8a5 was invalid,
because its single generator ran out of ports.

## The cost of an idle page

One run each on the same machine. The last three rows have 15,250 pages.

| Change | Measure | Before | After |
|---|---|---|---|
| A block's updates wait for its shared values, and all leave in one write | Writes for each page and block, while 5,500 withdrawals wait; this includes the saved responses | 2.1 | 1.7; 1.0 when idle |
| The handler returns after the upgrade, which frees the request's stack and buffers | Memory with 6,667 pages, MiB | 820 | 637 |
| A stream that carries messages skips four of five pings | CPU for each page and block, µs | 70 | 34 |
| The timers of the pings fire together, four times a second | The same | 34 | 23 |
| Unrelated: a gateway allows 1 GiB of garbage, not 384 MiB | Peak memory, MiB | 920 | 1,428 |

We had expected the blocks to be the cost. The pings took as much, and then their timers, which woke the process 700 times a second, took a third of
the rest. In a profile, four fifths of a delivery are its one `write`. With the tunnel, the machine spends 73 µs for each page and block.

15,250 pages are 85% of the connections that 20,000 file descriptors allow. Further streams are now refused; before, each would have evicted the oldest.
With 60 calls a second they took 1,428 MiB, and 84 MiB in the kernel. **25,000 pages are computed, not measured:** in proportion they need 2.2 GiB,
0.6 of the two cores and 230 Mbit/s. An idle connection for each page's requests would add up to 0.9 GiB. Full blocks were not part of these runs.

## Pages that connect at once

All 15,250 pages opened within 4 s, and the gateway completed about 700 a second, so its accept queue overflowed. A page whose WebSocket waited there
concluded that streams do not work, and started to poll everything.

| Rule for polling | Pages | Those that would poll |
|---|---|---|
| After 2 s without a push | 6,667 | 52 |
| After 7 s, and not during the first 30 s of a handshake | 15,250 | 137 |
| The same, but until the first message | 15,250 | 0, 1 and 0 in three runs, in which the last page was complete after 23 to 26 s |

A reconnection needs no request, because the status names the genesis and the candles are a topic. The status repeats every 5 s, so that a late block
does not make every page poll. When the gateway was killed and restarted, all 15,250 pages were complete again within 32 s, three would have polled,
and no call failed. On one machine, the 3,989 pages of a killed gateway moved to two others within 0.85 s.

## Differences at 250 ms

At 250 ms a page took 3.4 kB for each block, so 1 Gbit/s held 9,000 pages.

| Option | Result |
|---|---|
| Send the status and the overview once a second | Not built. It computes to 1.2 kB, but the page would show a fill up to four blocks late. |
| JSON merge patches | Not built. A patch replaces a whole array, and the tickers, trades and levels are arrays. |
| A binary encoding for each topic | Not built. Every field would be written twice more, in Go and in TypeScript. |
| `permessage-deflate` with context takeover | Not built. Its window belongs to a connection, so each message would be compressed for each page. |
| **DEFLATE with the topic's previous message as the dictionary** | Chosen. It is one encoding for all subscribers, works for every topic, and leaves the JSON unchanged. |

The first version asked for differences in the URL's query. Every page failed, because a node refuses unknown query parameters, as the last release does too. A request
on the open connection gets only an error message from such a node.

`kaldera bench traders --profile fast --traders 6000 --rate 300 --gateway-count 1 --signers 2 --streams`, one run each on a busy machine, with 12 s of the gateway's profile.
The bytes are all loopback traffic, divided by pages and blocks. In the first run the generator was a limit, because it inflated each message; it now reads only the topic.

| For each page and block | Before | After |
|---|---|---|
| Bytes | 3,448 | 1,109 |
| Queueing, µs | 3.5 | 1.4 |
| Delivery without its `write`, µs | 3.2 | 3.0 |
| `write`, µs | 15 | 21 |

The `write` became slower, not faster. On loopback it includes the receiver's TCP stack and the waking of the generator, which is now mostly asleep; we did not confirm that cause.
**25,000 pages are not shown.** They compute to 890 Mbit/s, and leave 20 µs for each, which this `write` alone exceeds. The machine also allows only 20,000 file descriptors.
The roofline is one `write` for each page and block, so the next step is to measure that call across a real link.
