# An independent test of the testers' own fixes

Two models that tested other fixes had fixed bugs themselves. A third read those changes, and ran real processes on a busy machine. Two of the fixes had caused a new bug, and both are fixed.

| Fix | What was tried | Result |
|---|---|---|
| NODE-82 | A loss that no operator had decided, while a new node was still reading the ledger | [A regression](bugs/NODE-82-live-peers-supply-abandoned-blocks.md#the-provisional-states-regression): it deleted the only proof. The automatic discard was later removed. |
| | An emptied node whose only endpoint showed a later epoch under a retired key | It neither started again nor halted. |
| REPLICA-14 | A node with lost blocks whose ledger link returned after it had loaded a snapshot | [A regression](bugs/REPLICA-14-restarted-node-misses-loss.md): it stayed live. |
| REPLICA-12 | Six recoveries of two replicas in three, with either or both killed as the proposal passed | Each resumed by itself, and kept its final block. |
| TOOL-33 | Its author's 16 restores from directories of both releases | Each flipped bit was refused, and no healthy directory. |
| WEB-400 | False heartbeats under 699c950e, with mixed releases and after the activation, with forks in 20% of the blocks | Five nodes had equal hashes, also after a replay, a restart and a fetched snapshot. Chromium showed the badge. |
| The audit's remainders | 66 deposits on geth under reorgs, with the audit saved and resumed six times | No violation |
| RECORD-302 | Steady withdrawals at the slowest accepted finality | All nodes said `paying` at 32 blocks. |
| EVM-4 | A crashed connector at a restarted node | It was ready after 11 s. |

LEDGER-401 and CONNECT-400 were only read. Not tried: five replicas, power losses, and finality that lags only at times.

## The changed tests

The tests of a stall on every node and of the audit's remainders are stricter. Those of EVM-4, WEB-400 and NODE-82 replace expectations of the bug.
A rotation excuses only its own sender's transaction, between the report and the probe. The recorded start time replaces an estimate, with the same tolerance.
`TestEmptiedNodeThatHasBeenLiveHaltsForALoss` covered no node that was still syncing, which hid the first regression.

## The check of `NeedsSwitch`

The promise check accepted that condition after any earlier request for the switch, and never required it. It now follows the sender's requests in the order of their lane.
It accepts both values only if the record cannot show what the client knew: within 1 s of the deadline, or beside a concurrent request that failed or that a fork may have changed.
A settled request counts as concurrent for 15 s more.

With `CONDITIONS=true`, it passed a run in `standard` with 401 such placements and one in `fast` with 1,652. Before the 15 s were added, inverting the condition of each placement in the first run
failed 3,573 of 3,717 false needs, and 268 of 401 omissions.

Each run had one `LATE` block, and no other violation. In `standard` (seed 2541856283, lowest priority), it was `G7-full-blocks`. In `fast` (seed 59302310), it was `payout-latency`,
112 ms after a fork that ended a pause of all replicas. Neither was repeated on an idle machine.
