# Checks of the fixes since c6e7c95

Each bug has its own file in [bugs/](bugs). This entry keeps what the checks of the whole showed. All testers were models.

## Fixes caused new bugs

Nearly every group of fixes that went to a new tester came back with a regression. The project's own tests had passed each of them.

| Fix | Regression |
|---|---|
| The head check of KNOWN-4 and KNOWN-5 | LEDGER-15, 23, 25, 32, 33, 40, 41, 51 and part of 63 |
| The limit on stored keys of PEERS-7 | OPS-33, which froze custody, then LEDGER-24 and 34 |
| The stored halt of NODE-10 | NODE-20, 21 and 30 |
| The cross rates of CORE-2 | CORE-20 to 24 |
| The second node of KNOWN-13, and the lowered height of CLIENT-11 | RECORD-11, WEB-35 |
| The replay slot of NODE-15 | NODE-40 and 41; partly undone |
| The relayed heartbeats of CORE-33 | CORE-62 and 63; undone |
| The mirror's download limit of KNOWN-17 | LEDGER-66; undone |
| The recovery's comparison of LEDGER-62 | LEDGER-69, which lost a final payment; undone |
| The mirror's refusal of LEDGER-63 | LEDGER-67, then LEDGER-74 |
| The reset of CORE-64 | CORE-65 |
| The halted node's polling of NODE-63 | NODE-65 |
| The proofs of failure of WEB-60 and RECORD-60 | WEB-64, CLIENT-65 |
| The page's order list of WEB-62 | WEB-65 |
| The mirror's comparison of LEDGER-68 | LEDGER-85 |
| The watermark search of LEDGER-72 | LEDGER-86, then 91 and 92 |
| The reset of CORE-65 and CORE-86 | CORE-85, 96, 111 and part of 95 |
| The branch fetch of NODE-85 | NODE-98 |
| The height check of CLIENT-91 | CLIENT-95, then 111 and 112 |
| WEB-87, 90 and 99 | WEB-88, 100 and 101 |
| The ledger lookup of API-61 | API-125 |
| The branch number of LEDGER-81 | A leader with a hung file system kept leading. |
| The cross rates on the chain of CORE-95 | CORE-140. A deleted test had covered it. |
| The nodes' vote on the height of CLIENT-91 | API-130, CLIENT-134 and 135 |
| The export's prices of OPS-121 | OPS-130 |
| The second node's height of CLIENT-91 | CLIENT-190 and WEB-202, then CLIENT-195 and 252 |
| The unused keys of CLIENT-140 | NODE-181, which c6e7c95 had only for a valid grant |
| The statement's height of API-121 | CLIENT-191 |
| The pruned lookups of CLIENT-210 and WEB-204 | CLIENT-196 |
| The maker's renewal of CLIENT-197 | CLIENT-250 |
| The peer's confirmation of NODE-82 | NODE-183 |
| The wait for every signer of KNOWN-4 | LEDGER-232 |
| The last report's rates of CORE-95 | CORE-162, twice |
| The pinned sequence number of OPS-16 | OPS-260 |

The head check began as a list of cases in which the leader must wait, and each added case left another out. The head's age now decides it in every term.

## Runs

| Check | Commit | Result |
|---|---|---|
| 10,000 simulation seeds | 0ec5444 | Seed 8458 failed, through the audit's own error (CORE-34). It passes since e6aee2d. The others were not repeated. |
| 6,763 simulation seeds, stopped early | 1789679 | Seed 1437 failed (NODE-67). |
| 10,000 simulation seeds | d3c300f | Seeds 6019 and 6999 failed, through errors of the simulation (CORE-110, NODE-110). Seed 7778 failed (NODE-111). |
| Eight recorded load runs with 304 faults, 373 forks and 100,048 Go calls, and probes of other promises | 4ae1d09 | Of 136 promises, 119 held, many only in part. Five were broken (OPS-80, WEB-86, WEB-87), and three unresolved (A7, later API-85; A8; C3). G1, L5, L17, N10, N12, N15, O2, O5 and O14 were not exercised. |
| The promise check, with 10 nodes and 150 traders | 60f5c95 | 31 of 31. Two earlier runs on four shared cores missed one payout block under the filler, unexplained. |
| Eight recorded load runs with 323 faults, 703 forks and 20,521 payments | 2fe7246 | No payment was lost or repeated. Deadlines of A8 and L9 were missed while the host took up to half of the processor time. Not every report on A2 and C3 was traced. |
| One such run with 9,226 calls and 45 forks | 4c767d1 | The audit passed. Two late failovers (C3) and two 503 answers to incomplete bodies (A10) were not reproduced. |
| `check-upgrade` through all three releases, with 25 nodes | c828b1e | Failed beside a CI run: a withdrawal took 3 blocks without a fork. The cause was not traced. |
| The same on eight cores of its own | 4f5887f | Passed. All 882 withdrawals took 1 block. |
| Seven upgrades from c6e7c95 under load, for a suspended signer and a fork across the activation | 4f5887f | All 4,318 withdrawals were paid once. |
| Eight recorded load runs with 197 faults, 217 forks and 44,526 Go calls, and probes of other promises | 4f5887f | L4 and L5 were broken (LEDGER-121, 122), as were G5, G8 and X11 by known issues. The other promises held, some only in part. No run had over 10 signers. |
| The promise check | 227cf1c | 31 of 31 |
| 10,000 simulation seeds | 4a42f33 | Seed 4680 fails (NODE-150). |
| Nine recorded load runs with 7 to 25 signers, 538 faults, 876 forks and 148,920 Go calls, and probes of other promises | b2e4ccc | No payment was lost or repeated. Of 136 promises, 103 held, many only in part, and 30 were not exercised. A1, A4 and N14 were broken (NODE-182, CLIENT-193, 194, 212). A run that saturated its four cores missed deadlines of A8, C3 and L7, and other runs missed three; none was traced. |
| 620 seeds under rules version 3 | ce7df25 | 56 fail, and 47 at b2e4ccc, all through OPS-1. |
| `check-upgrade` from 4d932fe with 5 nodes, as one of three networks on three cores | After d521a26 | A withdrawal took 3 blocks after the activation of version 4. It passed alone, and was not traced. |
| `scenario verify` with 80 nodes | 486b166 | Passed. 20,000 refunds took 40 blocks. |
| A recovery of three replicas at different heights with `--discard-watermark` | b92433e | In one of seven runs, on an overloaded machine, a node that started 5 s after the leader did not stop the ledger. It may have missed the 10 s of KNOWN-4; no logs were kept. |
| The promise check, with 14 nodes on four cores | fa4c12d | 30 of 31. One block under the filler paid nothing. Full blocks took 1.2 to 1.6 s to reach a node, at an interval of 1 s. |
| A recorded load with disk faults | fa4c12d | No payment was lost or repeated. It found LEDGER-270, during which a fault of a second replica stopped blocks for 7.4 s. One withdrawal ended as unconfirmed, because no second gateway answered. |
| `make test` on 2 cores | Before 7cf6921 | Passed in 22 minutes, with compilation |

## Checks that are looser than at c6e7c95

| Check | Change | Reason |
|---|---|---|
| `TestFortyThousandWithdrawalsUseNearlyEverySlot` | 95% and 93% of the slots, from 98% and 95% | X14 needs those slots (CORE-30). |
| The promise check's `ledger-failover` | 10 s more after a declared reboot, or a majority's long outage | The head check |
| `TestTradersLoseNoCallWhenAGatewayDiesAmidForks` | Three gateways instead of two | A payment needs a second node (KNOWN-13). |
| `TestBackfillIsPaced` | It applies after a peer's first fast copy, which another test bounds. | NODE-25 |
| The simulation's bound of 70% | At most one unit for each suspended key | CORE-110 |
| The simulation's last phase | 11 blocks instead of 8 after a day of notice | NODE-110 |
| The election's property test | It counts the weight of suspended keys. | FLAKY-120 |
| `TestReplicaOfAnEarlierRecoveryExits` | Two diverged replicas both wait for the third, where one exited. | LEDGER-83 |
| The scripts of NODE-82 | They wait up to 60 s for each condition, instead of sleeping for 15 s. | They depended on the machine's speed. |
| `TestDeadlinesWithEveryCombinationOfNodes` | A grant without a second node's confirmation may succeed if it is anchored. | CLIENT-190 |
| The timeouts of the TypeScript tests | 180 s instead of 30 s, and 1,200 s instead of 180 s for the page's 1,200 blocks | They only end a hang, and expired on a busy machine. |
| The scenario `faulty-signers` | Every source is false for 2 blocks. | Its expectation depended on the order of arrival. |

## Fixes that nobody has tried

A model reviewed the arguments that an open loss or wrong answer has no fix. Those of KNOWN-25 and KNOWN-13 held.

- NODE-181 and the rest of CLIENT-140 need a key's consent to its grant, which changes the protocol.
- The rest of LEDGER-130 needs something that restarts a replica, and `deploy/` has no unit for the ledger.
- One attempt at the open part of [LEDGER-230](bugs/LEDGER-230-rejected-loss-stays-in-force.md) failed, and one fixed the rest of API-121. Nobody built a fix for the open part of NODE-98, or for LEDGER-92, 164, 232 and 270.
- A total bound on the ledger's accounts (PEERS-7) is possible, but not small.
