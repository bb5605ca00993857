# Orders that are never late, and operations that name their exchange

## Problem

A crashed bot's orders executed 30 blocks later, after a final cancel-all (CALL-4), and rested after the dead-man switch had triggered (BOT-3, BOT-8). A successor executed what clients had signed for its predecessor (CALL-5).

## Where the bound is enforced

| Option | Judgement |
|---|---|
| Gateways drop old transactions | It does not cover a paused gateway or a halted ledger. |
| The ledger's expiry time | An expired transaction uses no sequence number, so the cancel or withdrawal behind it waits. |
| An operation of its own that guards the rest of the transaction | It changes the index of every outcome, and costs another operation's weight and relay fee. |
| A prefix, like `Deadline` | The ledger reads a ladder's weight, and the deriver a trade key's kind, at fixed offsets. |
| A suffix of the payload | Chosen. Under version 5 it is malformed, as trailing bytes always were. |

`DecodeOperation` drops the suffix, so the dozens of readers that only want the operation did not change. Two of them are part of the rules, and would have changed version 5:
the payer of a relay fee, and whether a block awaits a receipt. Both now ask the rules first.

## The switch

The first plan was to cap the deadline at the switch's. That misses a switch that is set by height, one that triggers early because the sender's clock is ahead, and one that was rejected.
Storing when each switch last triggered would need no knowledge in the client, but changes the account's proved record and still compares two clocks.
So an order instead says that it needs the switch, and the rule looks whether one is set. That is exact, and costs one bit.

## A late replacement

It is rejected, and closes the order that it names. Accepting it with a new order that is cancelled at once would keep "both or neither" in form, but a client would report success, and a late post-only
replacement that would trade would leave the old order open. A rejected operation could already have order events, from a due switch.

## The clock

The deadline has its duration, so the rule knows the time of signing and the explanation names it. A clock that is over a minute ahead is rejected, because it would lengthen the bound silently. Five minutes, as for other deadlines, would be
twelve times the bound. Less than a minute would fail in a reorg, whose blocks are dated before the signing.

The default is 8 intervals, which C25 already promised, and at least 10 s, because a failover of the ledger may take 6 s in both profiles.

## The id

It is 8 bytes of custody's address, which every client knows and no successor shares. The requirement is a parameter, so that a successor of an earlier release can vote for it.

## Cost

The id takes 9 bytes of an operation. With the deadline, a placement takes 17 in `fast` and 18 in `standard`; a ladder pays that once. The audit's saved states of 0.5.0 have one parameter fewer, so an audit replays from the start once.
While ledger time is ahead of real time, as after a misdated block, every default order is rejected as late. Before, only orders with a deadline were.

The conditions and the other fixes up to 784d0c75 were compared with 699c950e on one quiet 32-core machine, alternately and three times each.

| Measure | 699c950e | 784d0c75 |
|---|---|---|
| `bench replay` of `large` (seed 11, 15 blocks), operations a second | 745,000, 994,000, 1,059,000 | 958,000, 932,000, 1,053,000 |
| `bench traders` in `fast` with regions, 12 signers, 15,000 calls and 71,000 quotes a second: withdrawal p99 in ms | 940, 730, 740 | 800, 780, 810 |
| The same: order p99 in ms | 570, 500, 490 | 520, 510, 520 |

The ranges overlap, but the old code's first run was an outlier. Without it, withdrawals became about 60 ms slower and orders 20 ms. The cause was not isolated. The replayed trace has no conditions.
