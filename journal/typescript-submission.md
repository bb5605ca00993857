# Submitting from TypeScript

## Problem

The client polled the ledger twice a second, and the page polled a lookup on top of that. An order took 23 requests, and a withdrawal 48.

## Options

| Option | Result |
|---|---|
| Submit, then follow the topic `transaction:ID` | Not built. It fails behind a proxy without WebSockets, so it would need the next option as a fallback. |
| One request that submits and stays open until the transaction is final | Chosen. Repeating it is both the resubmission and the resumption of the wait, so there is one retry layer. |
| Keep the old request open when another node takes over | Not built. Two nodes would describe one transaction at different heights. The old node keeps the transaction anyway. |

A browser has six HTTP/1.1 connections, and a trader at 50 orders a second has about 400 transactions that are not final. So beyond a
bound, a new request takes over the transactions of the smallest open ones. A node charges each repeated signature to the client's rate.
One run each of 1,000 orders at 50 a second:

| Bound | Transactions sent |
|---|---|
| 64, merging the oldest requests | 1,977 |
| 256, merging the newest | 1,594 |

The second was kept. With its two requests for each order, it computes to 180 of the default 200 units a second.

The client reads its ledger account for each transaction, where it could count sequence numbers itself. That read is local to the
node, and it lets the page and a command alternate on one key. The read of the market rules for each order went instead.

## Results

`KALDERA_NODE=URL npm --prefix web run bench -- trader` on four-node devnets with 3 s blocks, on a shared machine with a load average of 50 to 90.
Each of three runs has six calls at evenly spread offsets from a block. The runs were concurrent, not alternating, and the old page's ran
five minutes after the others. The table has the range of the three medians, and the slowest call.

| Measure | 4d932fe, s | Requests | New, s | Requests |
|---|---|---|---|---|
| Client, order included | 2.06 to 2.07; 3.10 | 23 | 1.76; 2.76 | 2 |
| Client, withdrawal's payment final | 11.15 to 11.16; 12.20 | 48 | 10.76 to 10.77; 11.79 | 5 |
| Page, order included | 2.10 to 2.14; 3.17 | 82 | 1.78 to 1.79; 2.79 | 9 |
| Page, withdrawal paid | 5.13; 6.17 | 67 | 4.77 to 4.79; 5.78 | 10 |

Requests are counted until finality, and the page's include its reads. The block interval alone accounts for 2.75 s of the slowest order
and 5.75 s of the slowest payment, so 10 to 40 ms remain. With its node paused during 1,000 orders, the client placed each once, with a p99 of 4.0 s instead of 3.0 s.

A stream with several URLs no longer probes its node every second. It follows the `status` topic and probes after 3.5 s without a live
status, so it leaves a paused node after about 4 s instead of 1 s.

## Wrong guesses

- *The final height of an update can make an outcome final.* The node's height and its outcomes advance separately, so a heartbeat can
  precede the update that revokes a forked outcome. Only the outcome's own flag counts.
- *Status 503 always means that nothing was queued.* The node also sent it when the wait failed after forwarding, as for a transaction whose block
  was pruned. The client could then have reported a false failure for the others in the request. Such a failure is now 502, and a pruned transaction is reported as final.
