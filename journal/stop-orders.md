# Stop orders

## Problem

A trader had no stop-loss. A newcomer's attempt, a limit sell below the market, sold at once.

**Invariants.** A stop is an order: whatever closes, counts, stores or reverts orders covers it without knowing of it. It triggers only on a quote that anyone could have taken.

## Storage

| Option | Judgement |
|---|---|
| A table of its own | Not built. Cancel-all, the switch, expiry, trimming, undo, snapshots and paging would each have needed a second path. |
| Two records for a linked pair | Not built. Every closure would cascade, also within the concurrent passes, and a partial fill would change the other's hold. |
| **A slot of the book without a price level; one record for a pair** | Built. A record and an event grow by 16 bytes. |

A partial fill of a pair's limit order leaves the stop on the remainder. If it cancelled the stop, a dust fill would remove anyone's protection.

A trigger is an amendment by the exchange: it closes the stop and places a limit order with the same id. So the history, the streams and the fill totals needed no new kind of record.

## The trigger

| Signal | Judgement |
|---|---|
| The last trade, or the best opposite quote | After a halt has emptied the bids, one bid at 0.02 triggers every sell stop and buys from it. |
| The reference price | It lags a fall by minutes, and only signers move it. |
| **A quote of the stop's own side that stood for 3 s of trading** | Built. To trigger a sell, an attacker must offer tokens at that price to everyone. |

The size of that quote does not count. While an ask stands at a price, no bid is above it, so the market really is there. In a market that nobody watches, one small ask can still trigger a stop; its signed limit price bounds the loss.

A stop that the market has already reached is accepted, because a rejection would leave a trader unprotected during a fall. The clients ask first. Its window begins after its own block, so that others' stops do not affect when it triggers.

The state keeps readings only for the sides whose best quote reaches a trigger. A block without stops pays one comparison, and a market without an event pays nothing.

The price feed found a trade's taker by its cause. Triggers share theirs with the expiries at the start of the block, so it would have subtracted their fills too early, and hidden a standing quote. It now uses the sequence number.

## How many triggers a block executes

`GOGC=50 GOMAXPROCS=2 go test ./internal/core/replay -run '^$' -bench FullState/stops -benchtime 1x`: 250,000 linked bids, in ms, one run each on a busy machine.

| Block | No bound | **32,768 a block** | For comparison, bids without stops |
|---|---|---|---|
| Every stop is due | 599 | 158 | |
| The same, with 87,381 withdrawals and a full eviction | 2,015, with 749,298 events and 586 MiB allocated | 1,383 to 2,040 in three runs, with 315,264 events and 405 MiB | 1,411, without triggers |
| Withdrawals, and every switch is due | 1,476 | 1,838 to 2,125 in three runs | 1,642 |

The machine had up to eight times as many runnable threads as cores, and equal blocks varied by half, so only the events and the allocations compare the columns.
In a profile, the two trees that index the stops took 9% to 15% of such a block. They now take their changes in sorted batches, beside the state hash; that gain was not measurable by itself.
The last runs of the middle column, which have that change, took 1,383 and 1,848 ms. The slowest block of that run took 1,901 ms.

**A wrong guess:** I expected no bound to be needed, since each order triggers once. But a triggered bid rests again and can be evicted in the same block, which tripled the events. That design is in
"Add the rules of stop orders and swaps, still switched off".

A due stop that waits is not modified. Its side stores a price and a sequence number, which select the due stops. The oldest go first, so later stops cannot delay it, and the
earlier ones are fewer than `orders_max`.

## The limit

A buy stop holds coins at no risk, like a distant bid. Four accounts could fill the limit with stops that never trigger, so a bid that may displace other markets' distant bids displaces buy stops first.
A linked bid counts as a stop, because its stop limit price can hold any amount behind a small bid. The newest goes first, which needs no comparison across markets.

So at a full limit, buy stops do not last. Sell stops hold no coins, and only trimming closes them.

## Replay

These compare be2e2760 with the same commit plus the rules of stops and swaps, on recordings without either. For one recording to serve both, the measured build omitted the empty list of watches from its hash.

| Measure | Before | After |
|---|---|---|
| `large`, thousand operations a second, median of ten alternating runs | 626 (435 to 930) | 577 (417 to 815) |
| `steady`, million instructions under cachegrind, with the start of the process | 1,605.5 | 1,607.4 |

The second is 57 instructions for each operation. The machine was too busy for the first to resolve 2%: the new build was faster in four of the ten pairs.

## Independent test

The price feed took a block's expiries and its triggers for one transaction, because neither has a cause. So a trader could let one stop trigger after each block's operations,
and its ask expire before the next block's. Nobody could take these asks, yet they lowered KAL's price from 4 to 1 in `TestTriggeredAsksThatNobodyCanTakeDoNotMoveThePrice`.
Triggers now count as a transaction of their own. The rules' own standing quotes already had that boundary.

On devnets, stops and linked orders in listed markets triggered, were amended, and closed at a delisting as documented, also through the connector.
