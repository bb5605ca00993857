# The clients on trader streams

## Problem

A call cost the Go client 560 µs against a roofline of 20: an HTTP request, JSON, and a read before most orders. Under overload both clients
signed first and then learned that the node declined. So they needed shedding, pause counting and three rules for orders ahead of a cancel.

## Design

The state machine knows one link to each node, not requests. A link is a stream, or a set of HTTP requests behind the same interface.
A call gets its sequence number only once the selected node has credit. Whatever is signed can then be sent at once, so no cancel waits for an unsent order.
Over HTTP, 200 unanswered transactions stand in for credit. Go and TypeScript now run all of the same scripts; the Go-only ones are gone.

| Question | Options | Choice |
|---|---|---|
| How a stream enters the machine | One pseudo-request for each call; one link for each node; one link in all | One for each node. With requests, every block costs a scan for each call. With one link, one refusal resends everything. |
| What Go clients share | A `Sender`; the connection | The connection and the verified header. Each `Trader` keeps its own `Close`, options and failover. |
| A cancel that overtakes its own order | Let the order follow; fail all waiting orders; fail those that it covers | The last. The first leaves an order open after a cancel-all. |
| The far-price check without a read | Old prices; pushed quotes; the node checks | The node. Old prices miss a move, and pushes wake every idle connection. A declined order then costs a no-op. |
| TypeScript's read of the sequence number | Always; never; not within a second of a call | The last at first. The independent test narrowed it to calls that overlap. |

Only the choices were built.

## Measurements

Single runs on a shared, busy machine, with 250 ms blocks and two nodes, so they show only the order of magnitude.

| Load | Before | After |
|---|---|---|
| TypeScript, `npm run bench -- maker`, quotes a second | 7,300 in batches of orders | 9,900 in batches, 33,600 in ladders |
| Go, `bench traders --profile fast --traders 1000 --rate 4000 --traders-per-connection 100` | Not run | No error, 0.02 HTTP requests a call |
| Go, `--maker-rate 400000`, two gateways, everything on 11 cores | Not run | 298,000 quotes with outcomes for each second of load; 7,793 ladders found no credit in 10 s, and payouts took 7 blocks |
| Go, 3,000 calls and 50,000 quotes a second, `--fault pause-gateway` | Not run | No error; the slowest ladder took 2.2 s, with the generator at its limit |

In that Go run the generator took about 165 µs a call, its own work included. The signature was 31 µs, the write 14, and building the lookup,
once at inclusion and once at finality, 15. So the target of 50 µs is missed, and those three already exceed it on that machine.
A single TypeScript order took 2.6 ms with a signature in JavaScript, which is why Node.js now signs with `node:crypto`.

## What went wrong

- The first version read once for each trader and market. With 1,000 traders behind one address, those reads met the request limit: 0.9 requests a call, and a
  quarter of the calls failed. Now any read supplies the balances and the catalog supplies the rules.
- A stream does not acknowledge, so blocks toward a stall first counted only from the next block. Counting from any update then left slow nodes too early.
  The count now starts at the first update, and once more at the first statement.
- A stale node that repeated an inclusion reset the backoff, so clients would have circled through all nodes during an election.
- Without groups, an old resumed transaction that no node could answer delayed new orders. It now has its own backoff.

## Cost

An overloaded order now fails after up to 10 s instead of at once, and a signed one only when its no-op is final. In return no failure rests on a node's word.
The clients did not shrink: the HTTP path remains, and each language gained a stream and TypeScript a copy of the summaries.

## Independent test

| Finding | Cause | Fix |
|---|---|---|
| The browser test of a split failed on a busy machine | No stale outcome: the gateway did send the second outcome at the same height. Starting six browsers took over 15 s, so the next manual block ended a halt, and the order was rejected as `matching_paused`. | `ledger run --manual --step-gap-max`, in every browser test. It is no default, because ledger time would fall behind a person who steps by hand. |
| Concurrent reductions raised an order again | Each client compared the quantity with a read. Go waited for its own key's transactions, but not for another key's. | The kept term for time priority makes the exchange reject the operation (`TestReductionCannotRaiseQuantity`). |
| Two TypeScript clients that took turns on one key signed the same sequence number | A call within a second of the previous one skipped the read. | Only a call that overlaps another skips it. A caller that awaits each call pays one read for each again. |

What held, on a devnet with 250 ms blocks of which a tenth forked, with two clients on one key and different nodes: 40 alternating orders all executed.
Of 104 overlapping orders, 25 threw `TransactionFailed`, and the open orders were exactly the other 79. All of 60 orders executed through a killed node.
The page placed an order with an expiry, cancelled it and withdrew. Against nodes of 5461ec3, the client deposited, traded, edited and withdrew.
