# Limits on concurrent requests

**Problem.** Each request had a size limit and each client a rate limit, but nothing bounded their product. We found out by sending floods to a
ledger, a mirror and one of three nodes, whose signature every batch needed, while the network traded and paid out in 1 s blocks. Each process had
`GOMAXPROCS=2` and a data limit of 1.5 GiB (`prlimit --data`). The floods came from loopback, which is the worst case: it has the largest
allowance, and the nodes share its address. Each lasted about 5 s. The figures are single runs at a load average of 40 to 75. The generator
was not committed; `internal/httpserve` and `internal/node` keep its cases as small tests.

| Flood | Before | After (e087283) |
|---|---|---|
| Oversized, chunked and deeply nested requests, on each route | Refused, or the body ignored | An oversized body gets 413 on every route |
| 4,000 uploads of 520 kB that never finish | The ledger runs out of memory, also through a mirror | Most get 503 or 429; 32 to 64 stay open |
| 8,000 connections with 16 kB of short header lines | Node, mirror and ledger run out of memory | About 940 stay open; 787 MiB at most |
| 17,000 idle connections | No new client is served | A new client is served |
| 600 clients submit transactions of 2,048 tiny operations | The ledger runs out of memory | 773 MiB |
| 2,000 clients list transfers and statistics | A batch takes 13.9 s to the mempool; 1,157 MiB | Under 0.5 s; 146 MiB |
| 2,000 streams send malformed requests and never read | 435 MiB | 143 MiB |
| Garbage and 17,000 idle sockets on the peer port | No effect | No effect |
| The whole run | 6 crashes; payout p99 3 blocks | No crash; p99 1 block, maximum 2 |

## Who loses when a budget is full

A semaphore was the obvious bound and was not built. Clients that reserve all of it and stall would lock out custody, which is worse than the
memory that it saves. `httpserve.Budget` therefore never waits: it evicts the oldest reservation of the client that holds the most. The same
type bounds connections, uploads, decoded submissions and blocks being sent.

Three things were wrong in the first versions, and each showed only in the next run:

1. Bounding uploaded bytes was not enough. An operation of 3 bytes takes over 40 once decoded, and the ledger still ran out of memory.
2. The oldest connections of the flooding address were the nodes' block streams, so a header flood delayed a batch by 2.4 s. Connections with
   large headers now go first.
3. We first wrote that rule as "whatever grows goes first". A submission grows while it is decoded, so each custody batch was evicted
   ahead of the flood, and one took 3.8 s.

## Verification

Requests took turns for the cores, so a batch waited for one turn of every other request. Letting the custody address skip the queue would
let anyone do so by naming it. A transaction skips it only once one signature by a key of that account has verified. The gain of this change alone
was not measured.

## Not solved

- Request handlers and signing share the Go scheduler. 2,000 clients that ignore 429 delayed a batch by up to 0.28 s.
- Idle connections from the nodes' own address still evict their block streams, which reconnect after 0.2 s.
- Hundreds of addresses that each hold less than a custody batch would make the node that submits it the largest client.

## Fuzzing

All 41 fuzz targets ran for 10 minutes 20 seconds at b9b429e, one worker each: 177 million inputs and no failing one.
`FuzzDecodeSnapshot` ended with "context deadline exceeded" at the time limit and saved no input; a second run of 10 minutes ended
normally. govulncheck did not run, because its database was unreachable.
