# Deadlines are signed times

## Problem

The dead-man switch, a grant and an order's expiry were heights. A client computed them from a height and an interval that a node had merely claimed, and
seven known issues were ways in which a node moved them. Heights also stand still during a halt. A bot that died during an outage of ten minutes still had its
quotes in the book for the whole remaining count, when the ledger came back at another price.

## Options

None of the losing options was built; each has a counterexample.

| Option | Counterexample |
|---|---|
| A duration alone | A node holds renewals back, and releases one just before each deadline, long after the bot has died. |
| A signed time that the rules convert to a height at inclusion | It needs no new state, but a halt still postpones it. |
| A stored time alone | After one block that is dated a day ahead, ledger time stands still, and no later deadline passes for that day. |
| **A stored time and a stored height, whichever comes first** | Built. |

The stored time is `min(time, block time + duration)`. The stored height counts the whole duration, not the remaining time: the count is only a backstop, and
the longer one ends a deadline early less often when blocks come faster than their interval.

A time takes effect before a block's operations, because the previous block could not know that timestamp. The price feed and the eviction already ignore
quotes that a switch removes at that point, so an ask that expires by time before anyone can take it needed no new rule.

## Wrong clocks

A clock that is behind signs a time that has passed, and gets `expired`. A clock that is ahead would work silently, since the duration clamps it, but a node
could then withhold its renewals for as long as the clock is wrong. A client cannot tell its own fast clock from a lagging node before inclusion. So the rules
reject a start that is over five minutes ahead, as `clock_ahead`. That is a diagnosis and no defence: a node can hold such a transaction until it is valid.
The limit is wide, because a slow ledger clock would otherwise refuse every bot's switch.

## Encoding

A first plan had a wrapper operation. Every type switch over operations, in the admission, the history, the audit and the clients, would have needed to unwrap it.
The deadline is a prefix on the wire, and a field of the existing Go types.

In the state, a flag bit marks an order or a control record that has a time. The others keep their bytes, so the activation rehashes no order and no
account. The history's order record uses the same method, and needs no new format version.

## Cost

`BenchmarkFullState` with `GOGC=50`, in ms: the median and the range of six runs. Both commits ran at once on two cores each, and swapped cores after three
runs, on a busy machine. Release 5461ec3 had heights on all 250,000 orders, 16 million grants and 2 million switches. The new code had deadlines on all of them.

| Block | 5461ec3 | Version 5 |
|---|---|---|
| Withdrawals, with every deadline due | 1,520 (1,342 to 1,666) | 1,358 (1,123 to 1,602) |
| Withdrawals, with a full eviction | 1,292 (1,212 to 1,734) | 1,505 (1,229 to 1,540) |
| New orders, with every deadline due | 1,450 (1,212 to 1,716) | 1,435 (1,057 to 1,662) |
| New orders, with a full eviction | 1,294 (1,099 to 1,810) | 1,411 (1,145 to 1,720) |
| Grants, alone | 319 (268 to 397) | 322 (280 to 406) |
| Live heap, MiB | 1,216 | 1,383 |

The ranges overlap everywhere. Evictions may be a tenth slower, since each closure updates two indexes. The whole node's peak memory with `scripts/bench-full-state`
was not measured again. A deadline adds no latency to a call, and about 10 bytes to an operation.

One run of `scripts/bench-full-state` on a busy machine peaked at 3.53 GiB, as before. With the second copy of the state after a start from a snapshot, which G6 excludes, it peaked at 4.00 GiB.

Source: 443 lines added and 107 deleted, in the rules, the API, the history and the audit. Tests: 363 added.

## What the simulation found

Nothing in the rules, in 400 seeds with 1,224 orders that expired by time and 632 by their block count. Two checks were wrong. One took a header's timestamp
for the time of its production, which failed 9 of 24 seeds once the ledger's clock could jump. The new check of expiries failed one seed after a theft, which
freezes the state on purpose.

## Independent test

The rules held. Everything that broke was beside them.

| Test | Result |
|---|---|
| The reference model, now with deadlines, wrong clocks, clock jumps and amendments, 1,500 cases with forks, displacement, eviction and snapshots | Agrees |
| Real nodes: a halt of 22 s, a block dated a day ahead, a restart from a snapshot, a wiped node | Orders, grants and switches ended in the right block, with equal hashes |
| TypeScript with a clock that is wrong by a minute or an hour, in each direction | Only an hour ahead is refused, with both times. Orders without a deadline and cancels work. |
| The interval changed from 500 to 100 ms | An order for 60 s ended after 12 s, by its stored height. That errs on the safe side, and the manual now says so. |
| `BenchmarkFullState`, all 250,000 deadlines due, two cores of a busy machine | 0.83 to 1.14 s in eight runs. A ninth, with a load average above 20, took 2.43 s. |
| The simulation with amendments, 400 seeds after the fix below | 1,739 expiries and 561 amendments after a fill, with no violation |

- `tx show` and `tx sign` described a timed switch as "Turn the dead-man switch off", and omitted the deadline of an order or a grant.
- A node could remove an order's deadline. It claimed rules version 4, and an edit then repeated the expiry that the node reported.
  Both clients now believe old rules only from a trusted node or a recent header of version 1.
- The audit stored only a switch's time. If the block count triggered it while ledger time stood still, a later order's trade was reported as a violation of P3. One seed of 60 found that.
