# Refunds that waste no slot, and evictions that leave slack

## Problem

P2 allows 40 blocks for a refund, and 20,000 refunds need all of them. Version 5 missed that in two ways.

- Paced batches left 100 slots empty. 5,000 refunds and, 10 blocks later, 19,950 took 42 blocks without a fault (RULES-1).
- An eviction planned all 20,000 transfers although larger bids would have needed fewer. Six forks then made it 48 blocks (KNOWN-3).

## Who gets the 100 slots

Queued withdrawals are in the state, so their demand is known. Deposits wait in the ledger's mempool behind custody's priority, and a block that custody fills shows nothing of them.

| Option | Judgement |
|---|---|
| Leave slots only after a block that had deposits | One block without a deposit ends that, and later deposits wait for the whole eviction, up to 26 blocks. |
| Leave 100 in every fifth block, as for withdrawals | By arithmetic, RULES-1's first eviction loses 200 slots, and only 50 are spare: 41 blocks. |
| Leave 5 in every fifth block | Single deposits show their demand within 5 blocks. A transaction of 6 to 100 never does. |
| 100 if the unpaid refunds and all open bids together fit the deadline, and otherwise 5 | Chosen. A later eviction cannot have more refunds than there are bids, so the 100 slots then cost it nothing. |

Once deposits have shown, they and the withdrawals each get at least half of the 100 slots. In version 5, steady deposits took all of them.
After a probe of 5, the deposits' part is first 20: going to 100 at once let six deposits leave 99 slots empty ([RULES-31](bugs/RULES-31-few-deposits-leave-empty-slots.md)).

A full batch that is sealed early costs a later eviction nothing, because older refunds go first anyway. So both profiles now seal for two blocks ahead, and signers that need two blocks no longer halve the rate.

| Blocks in the outbox's test, with a withdrawal in each | Version 5 | Version 6 |
|---|---|---|
| 10,400 refunds | 26 | 22 |
| 40,000 in `fast` | 100 | 84 |
| 19,950, 10 blocks after 5,000 | 42 | 40 |
| Withdrawals in `fast` that take 3 blocks instead of 2, with 500,000 bids | 3 of 18 | 0 of 18 |

## How much slack

A fork of two blocks that drops a batch costs three blocks, so six can cost 18. Planning 32 blocks would cover only their average, which was 8. Version 6 aims at half of the deadline.

It first makes version 5's choice. If that needs more than half, it repeats the same search among those bids and the distant ones, and takes the result if that saves a block. So slack closes no near bid that version 5 keeps.
The cost is that large distant bids close before small ones that are further from the price, and a second search in an eviction of over 10,000 refunds.

## What remains

- If n refunds are unavoidable, they need n / 500 blocks that each execute a full batch. A block that a fork empties, or that precedes a threshold's signatures, is in the final chain without one, and no later block has more than 500 slots.
  So they take at least ceil(n / 500) blocks plus the number of such blocks, under any rule. For 20,000, every such block is a miss.
- Slots that are left for deposits and stay empty can make a later eviction late. Without deposits those are five in every fifth block, at most 25 in one eviction of `standard`. Each deposit can add up to six.
  That needs an unavoidable number of refunds within those slots of the deadline. The alternative is to shut deposits out for up to 80 s in every large eviction.
- In a book whose holdings exceed the deadline, a transaction of more than 5 deposits waits although refunds are paced: 12 blocks in a test with 25,000 bids, against 1 under version 5 (RULES-30).
  Its demand is invisible, so any slot that is left for it can be the empty one above.
- Bids that are placed after a block has left 100 slots can have the same effect, if they bring the total to within those slots of 20,000.

## No rule serves both

Take two chains that agree up to the block that seals a batch. On one, a transaction of k deposits waits, and no second eviction follows. On the other nothing waits, and a second eviction needs every slot of its deadline.
The rules see only blocks, so they seal the same batch on both. If it leaves k slots, the second chain misses P2. If it leaves fewer, the first chain's blocks still equal the second's, and the deposits wait again.
So for any k, a rule has RULES-30 or RULES-31, wherever such an eviction is possible. With k = 1, removing RULES-31 shuts every deposit out. The same argument with a withdrawal in place of the eviction gives [API-62](bugs/API-62-large-deposit-waits-for-the-queue.md).

What a rule can do is know when no such eviction is possible. The first build counted bids. Version 6 now counts holdings, which is exactly the refunds of an eviction of everything ([RULES-30](bugs/RULES-30-deposits-wait-for-a-paced-eviction.md)).

Only the ledger sees both. It could postpone a small second batch of each block for deposits that have waited. That was not built: it doubles the batches to sign and their gas, a postponed batch of 100 still wastes 94 slots for six deposits, and an EVM chain has no such rule.
