# An independent test of nodes that restart in a stall

A model that had written neither tested the fixes of [TABLE-700](bugs/TABLE-700-restored-node-hides-a-stall.md) and [NODE-820](bugs/NODE-820-restart-in-a-stall-blocks-cancels.md) together, with separate processes on one overloaded machine.
It found no new bug, and both stay: they remove a wrong answer that was easy to provoke, and cost a wait only if the delay began at a fork or no endpoint serves headers.

## The simulated ledger

Four signers and an observer that never restarted followed a ledger that made blocks on request. One or all signers restarted before, during and after a stall, which held custody or two stopped signers caused.
The 18 schedules cover both profiles, forks of depth 1 and 2, forks that drop transactions, three snapshot intervals and `wait_for_finality`. Each ran once with each build.

| | bd14aac3 | With both fixes |
|---|---|---|
| Schedules in which a node contradicted the observer about one block | 12 | 0 |
| Schedules in which a node that had caught up reported `syncing` | 0 | 4, in each of which the delay began at a fork |
| Cancels | In the next block | The same, unless the node was `syncing` |
| First payout after the stall | In the next block | The same |
| Seconds until `/readyz` passes after a restart in a stall | 0.1 to 0.3 | 0.2 |
| The same with a silent first ledger endpoint | 5.4 to 5.6 | 5.3 to 5.8 |

The four waits are NODE-820's open remainder. They lasted 1 block after a fork on a healthy exchange, 3 blocks in `fast`, and 7 and 11 blocks under repeated forks.
In `fast`, the nodes were `live` for 20 blocks first, which the known issue now says. A waiting `kaldera cancel` was sent within about a second after its node became live, also after 47 s.
In one further schedule, `/v1/queue` answered `syncing` for one block longer than the status, as the runbook describes.
At idle priority and a load average near 300, single probes of `/readyz` failed with both builds, also on nodes that had not restarted, as did one of the new observer's `/v1/queue`. Their errors were not recorded.

On a `fast` devnet with forks at 10% of the blocks and 27 restarts, 12,733 answers of `/v1/queue` agreed, and the node that never restarted refused none. bd14aac3 passed that too.

## geth

One, two or all nodes restarted before, during and after a stall, twice after a reorg. With both builds they were live within 0.7 s, a cancel ended 5 to 7 s after the restart, and the withdrawal was paid 1 s after the quorum returned.
All nodes' `/v1/queue` agreed at each of 30 blocks.

## Changed tests

| Test | Verdict |
|---|---|
| Three tests and an expected failure of `restored_stall_test.go`, replaced | Stricter about wrong answers. They require an answer again, except after a fork at the first missed block, which is NODE-820's expected failure. That test supplies the branches itself, so only the test in `internal/node` covers their fetch. |
| `equal-responses` in the promise check | Stricter. No compared route reports a node's own delay any more. |
| `closing` in the promise check | Stricter: it requires each operator's exact payout instead of a bound on their sum. It relies on constant elected weights, as its comment says. |

By reading, the check `syncing` can fail wrongly if a node goes from `syncing` to `live` and back between two polls of its status. That was not seen.

## Not tried

A whole promise check: one run outgrew the disk space allowed for this test, and was stopped without a verdict. Also a peer's snapshot, a pruned ledger, split forks, gateways, the TypeScript client, and old and new nodes in one network.
