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
all bonds and unclaimed fees. That checks conservation, but not how fees are divided between operators.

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
