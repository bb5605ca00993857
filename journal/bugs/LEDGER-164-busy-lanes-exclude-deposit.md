# LEDGER-164: orders in two busy lanes let a weaker filler exclude their sender's deposit

**Found** by a model that tested the fix of [LEDGER-210](LEDGER-210-orders-cost-their-sender-its-transfer-slot.md) on real processes. It is the rest of that bug, and b2e4ccc has it too.

**How it shows.** Custody pays 250 transfers a block. A trader with 1 COIN sends 180 orders a block in each of two lanes. Its deposit stayed out of 24 of 24 blocks against a filler with 250 COIN and 125 older accounts (L5).
It is included with one busy lane, as Kaldera's clients use, with 0 or 400 payouts, or if the congestion starts one block later.

**Cause.** A transfer counts as 1/500 of a block, so as many bytes of each other lane are charged before it. Only every fourth block lifts that.
The slot round has two blocks here, so that block is always its first, in which the filler needs only half the balance.

**Fix.** When a sender's lanes are interleaved, a slot counts as a quarter of 1/500 of a block. The three other lanes then put fewer bytes before the transfer than its slot is worth, so its rank
is that of the slot alone. A transaction without transfers now ranks only by its sender's bytes, so the earlier transfer does not delay a cancel. A filler's bytes and slots each stay within its share.

**Cost.** No further pass or sort. A deposit beside three busy lanes no longer waits for the fourth block.

Three other changes were rejected by reasoning:

| Change | Objection |
|---|---|
| Ignore a sender's bytes while bytes are not scarce | A filler makes them scarce at no cost. |
| Rank a transfer only by its sender's transactions with transfers | A filler gets its share of the bytes twice, by adding data to transfers. |
| Charge the transfer before the other lanes | The sender's cancels then rank behind 1/500 of a block. |

**Test.** `TestBusyLanesBesidePayoutsDoNotLowerWhatAFillerNeedsToExcludeADeposit`. One case of `TestOrdersOfItsSenderDoNotLowerWhatAFillerNeedsToExcludeADeposit` now expects the first block instead of the fourth.
