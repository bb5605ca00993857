# What the audit trusts, and how it judges a late refund

## Independence

**Problem.** An audit that reads the state machine's totals agrees with its bugs. A second matching engine would be independent,
but would double the rules to maintain, and the book already has a reference matcher in its tests.

**Choice.** The audit takes decisions from the state machine (rejections, trades, order states) and amounts from the ledger's
operations. It never reads the list of queued payouts to learn what is owed: it derives each payout from its cause, so one that
is accepted and then forgotten shows as lost. Each block compares only the accounts that the block touched, and one final pass
compares every account and bid, so the cost follows the traffic and not the size of the book. `BenchmarkMillionOrders`
(1,000,000 deposits and resting bids) takes 7.0 to 7.6 s on 2 cores of a virtual machine, replay included.

Bonds and fee claims have no events. Whatever else changes in an operator's balance is booked against one pool, which must equal
all bonds and unclaimed fees. That checks conservation. A second check bounds each operator's new fees by its weight's share of the pool.

## The refund deadline

| Rule | Fault |
|---|---|
| Excuse a late eviction if any fork or outage overlaps it | One harmless fork hides any delay. |
| Require ceil(N/500) blocks plus the explained ones | Stricter than the promise: 10 refunds paid in 3 blocks would fail. |
| Each block past the 40th needs its own cause | Chosen. |

A block counts as lost only if it was not full of payouts, so a fork that includes the batches again excuses nothing.

The difference showed in the first run of `refund-storm-forks` with 100 nodes on one 8-core machine. The refunds took 46 blocks
with nine forks, and the audit accepted only four of the six late blocks. The logs showed that the nodes had applied the fork
which replaced the eviction 4 to 9 s after its publication. The first rule would have passed that run. The violation did not
say which blocks lacked a cause, so the logs had to be searched; it names them now.

The state machine's own view of liveness takes 25 blocks to notice a silent node, which would leave the start of every outage
unexplained. The audit has hindsight, so it counts a node as live only between two healthy heartbeats of which the second was on time.

## Naming the cause of a delay

`no_live_threshold` covered dead, slow and partitioned nodes alike. Heartbeats tell the first two apart: a slow node still sends them on
time, with an old height. Posted signatures, which the audit verifies itself, show the third. Naming a cause and excusing a deadline are
separate: an overloaded test machine also posts, so `partition` and `missing_signatures` excuse nothing, and P2 is as strict as before.

## The guarantees

The audit tallies approvals, expulsions and votes from the ledger's operations. Its tests use rules version 1 as the faulty state machine.

G2 says "at unchanged prices". Valuing every unpaid refund would fail after any large fall, so only the refunds of blocks without a price
change count. The stake is a fractional knapsack over the bonds: a lower bound, which version 2 meets with the default account share.

## Resuming

| Option | Result |
|---|---|
| Save every block's and payout's record | Not built. The file and the memory grow with the chain, by an estimated several GiB a year. |
| Compact when saving | Not built. A resumed audit would remember less than a full one, and could word a violation differently. |
| Compact at multiples of 4,096 blocks, in every audit | Chosen. |

A payout that is paid again after its record is compacted is reported as one that is not owed (P4), and not as a duplicate (P6). A ledger
that executes one request twice, more than 4,096 blocks apart, is no longer noticed; each execution debits the trader.

`BenchmarkDay` at `1385608`, two cores of a quiet EPYC, three runs, without HTTP: a whole day takes 11.3, 11.0 and 12.4 s. Loading the
state, auditing the last hour, saving and reporting takes 0.63, 0.67 and 0.75 s, with an identical report. The state is 5.8 MiB.
