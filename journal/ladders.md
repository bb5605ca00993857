# Ladders

## Problem

A maker replaced each quote with an operation that names the previous order. It had to know every outcome first: after a fill, a rejection or a fork the
named order is gone, the replacement fails, and a level stays empty or is doubled. Every replacement also lost its time priority, and counted as 48 bytes.

**Invariant.** After a ladder, the account's orders in its market are within that ladder, whatever came before.

## Options

| Option | Judgement |
|---|---|
| One operation a quote, which replaces by id or places | Not built. The ledger's count, the outcomes and the history would have needed no change. But each quote repeats the 21 bytes of its delegation, so 100,000 take over 3 MB, and a shorter ladder leaves its last levels behind. |
| A header operation that later quote operations refer to | Not built. An operation would no longer decode by itself, which rejections and the history rely on. |
| One operation that matches quotes to orders by level | Not built. A ladder that moves by one tick would lose the priority of every quote. |
| One operation that matches by side and price | Chosen. |

A ladder covers all of the account's orders in the market. Sparing other orders would need a mark in the state, and each ladder would visit them without
closing them, so its cost would have no bound. As it is, each visited order closes or takes one quote.

A quote's quantity is compared with the remainder, not with the original quantity. Otherwise a partly filled quote could never be topped up at its price.
So a maker that repeats 10 after a fill of 3 that it has not seen loses its priority.

Quotes have no deadline. Renewing one would modify every kept order, with an event each; the dead-man switch renews all of them at once.

No invalid quote rejects the ladder, because the old quotes would then stay at prices that their maker has left.

## Results

`go test ./internal/core/exchange -run '^$' -bench Requote -benchtime 10x`: 1,000 makers with 100 asks each, from the encoded block to the state hash. One run, on three busy cores.

| Block | ms | Bytes a quote |
|---|---|---|
| 100,000 replacements | 172 | 17.3 |
| Ladders that change every price | 155 | 3.4 |
| Ladders that move by one level | 31 | 3.4 |

I expected ladders to be much cheaper than replacements, but closing and placing the orders is nearly all of the cost. So a quote counts as one operation toward the
ledger's caps. Counting a ladder as one would have let a block of 4 MiB hold two million quotes. The gain in time comes from the quotes that stay.

An outcome takes 1 byte for a placed quote, and 2 or 3 for a kept one. Latency is that of any other operation. The encoding and the execution added about 330 lines and deleted 15.

## Independent test

By reading, no quote avoids the checks of an ordinary order, and a kept or reduced order gains nothing. A ladder cannot be nested or wrapped so that its weight is missed, and the price feed subtracts reductions.
On a `fast` devnet with a fork after a quarter of the blocks, 40 ladders of 24 quotes closed 411 orders. Three nodes listed the same ones, one of them after losing its data. The statement added up, and the audit passed.

`kaldera order ladder` only counted the rejected quotes. It now prints each quote's id, status and reason.
