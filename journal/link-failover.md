# Leaving a silent server at 250 ms

## Problem

A node left a silent replica only 2 s after another had shown a newer block, and its submissions waited 1.5 s for the old one. So the election and the
move followed each other. A Go trader without an open stream needed 2.2 s to leave a paused gateway, and a read 1.8 s. All those times were constants for 3 s blocks.

## Nodes and mirrors

| Option | Judgement |
|---|---|
| Scale the timeout for a withheld block | Rejected. It starts only after the election, and a replica that is merely 0.5 s late would lose its nodes for 30 s. |
| Time out the probe for the head | Rejected. A healthy replica holds that request during an election. |
| More frequent keepalives | Rejected. A replica without a leader ends its streams, so there is none to carry them. |
| Ping a server whose block is late, on a route that needs no leader | Built, as `liveness.Monitor` |

The move needs no newer block, so it overlaps the election. It skips replicas that are silent too, and unanswered calls follow it at once.
It happens once for each height, or a replica that answers only pings could keep a slow, honest one from its turn.

`kaldera bench traders --profile fast --regions --signers 8 --gateway-count 4 --traders 400 --rate 150 --duration 9s --fault pause-leader --fault-at 5s`, alternately on three cores:

| | Without the monitor | With it |
|---|---|---|
| Slowest order of the leader's region, s | 3.0 and 2.8; 1.0 when its gateway followed the other replica | 1.35, 1.10 and 1.09 |
| Slowest order of the most distant region, s | 1.8, 2.0 and 1.8 | 1.7, 1.8 and 1.8 |
| Longest gap between blocks, s | 0.9 to 1.1 | 0.9 to 1.0 |

Only the gateway and the signer that followed the paused replica moved. When region A is cut off, the other regions follow their own replicas, so the monitor changes nothing:
their slowest orders take 1.7 to 2.2 s, of which the election is 1.2 s.

## The Go client

Each timeout is now a block interval and three of that node's recent response times, and at most its old value. `standard` keeps every value.
With `--signers 4 --gateway-count 3 --fault pause-gateway` and no regions, the slowest calls took these seconds, in one run each:

| | Order | Cancel | Deposit | Withdrawal |
|---|---|---|---|---|
| Before | 2.83 | 1.18 | 2.00 | 2.68 |
| Timeouts from all response times | 1.18 | 1.19 | 1.94 | 2.18 |
| Without those of receipts, which a node holds on purpose | 1.19 | 1.15 | 0.94 | 1.18 |
| With the later changes for slow gateways, on a busier machine | 1.20 | 1.21 | 1.36 | 1.96 |

A trader leaves after at most 0.9 s, and then needs the next block. That is a heartbeat of 0.4 s and a margin of 0.5 s, which a loaded gateway needs.
The interval in those timeouts later became 1.6 intervals, [for slow gateways](slow-gateways.md), which adds up to 0.3 s to a read.
A request for a receipt was not watched at all, and waited 13 s for a paused node. The TypeScript client already left a read after 0.9 s.
