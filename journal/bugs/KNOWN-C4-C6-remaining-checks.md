# The remaining loosened checks

A model that had written none of these changes examined them. [independent-check.md](../independent-check.md) and [KNOWN-C6](KNOWN-C6-scenario-checks.md) settle the others.

## Restored

| Loosening | Now | Evidence |
|---|---|---|
| The promise check excused `queued` during a gateway's backfill | No excuse, since API-61 is fixed | A run with 5 signers, 40 traders and 7 damaged or restored gateway disks passed all 31 checks, with this change and the next. |
| It excused a node that stopped signing for up to 10 blocks | A live member that does not sign fails `node-progress` at once. A syncing or lagging one keeps the 10 blocks, because both are faults that the promises allow. | A record in which one node signs every second block fails. |
| The simulation excused a syncing node that never caught up | Only while it advances faster than the ledger | Seeds 1 to 200 pass. No planted bug exercises the difference. |
| The planted bug `rotation_before_refunds` had a 90% coalition | The default mix | Seeds 89, 113 and 114 of 200 find it. |
| No history test could see a missing `fsync` | `TestSegmentGetsNoIndexUnlessItsLogIsSynced` covers the package's only one. The other files go through `fileio.Save`, whose syncs it does not cover. | It fails without that call. |
| Browser tests had 600 s | 180 s | All 78 passed on two busy cores, the slowest in 71 s. |

## Kept, because the stricter check was wrong

These verdicts come from reading, except the first two.

| Loosening | Why the old check was wrong |
|---|---|
| 200 seeds for a planted bug, not 20 | The test claims that CI's simulation finds the bug, and CI runs 200. The first seed for `rotation_before_refunds` was 89, and is 176 since the cross rates are on the chain. |
| A gateway's loss amid forks has one replica, and the own network of `bench traders` no test | The old test depends on the machine's speed. It was restored and removed again ([FLAKY-7](FLAKY-7-fault-precedes-connection.md)), so this gap remains. |
| Two planted replication bugs run without the check of progress | They must still lose a block. A stall that ends the run first would not show that. |
| 99% of a fixed rate under three times the load | That rate no longer exists. Its successor requires 90% of the capacity at loads of 1.2, 3 and 10. The real throughput is KNOWN-26. |
| A client leaves a node after 8 pauses, not 3 | A correct node can pause a client six times in a row, and C6 promises eight. |
| 15 requests in an overload, not 6 | C3 makes a client leave an overloaded node at once, so it asks three nodes in each of five periods. With a pause the count is 5. |
| TypeScript sends one order under outdated rules | The manual promises exactly that, and two requests for an order. The rejection is safe to repeat. |
| The API load test repeats refused reads | A11 requires those refusals of a slow machine. |
| A former key gets 2 transactions, not 4 | The signers' reserve is an eighth of the test's 200 KiB, which holds six, and the current key takes four. The test requires the rest in the next block. |
| The audit keeps a ballot unless every order of decisions voids it | The old audit reported a false violation (seed 8582). Under rules version 4 every decision voids ballots, and the audit deletes them all (CORE-7). |

## Changes since c6e7c95

| Change | Verdict |
|---|---|
| FLAKY-4 | As strict. No assertion changed, and the server must now also stop. |
| FLAKY-5 | As strict. The assertion, the fault and the timeout are the same. Only `t.Parallel` is gone, and the other tests' load was no part of the case. |
| 95% and 93% of the slots for 40,000 withdrawals | Justified. 100 free slots in every six blocks leave at most 96.7%. The limits allow 84 and 86 blocks, exactly the counts of CORE-30. |
| 10 s more in `ledger-failover` | Justified. It applies only after a majority was down, whereas L7's 6 s concern the loss of a minority. The wait must have taken nearly its whole length, and the rest keeps 6 s. |
| Three gateways in `TestTradersLoseNoCallWhenAGatewayDiesAmidForks` | Justified. One surviving gateway cannot confirm a payment, which `TestPaymentThatOnlyOneNodeReportsIsUnconfirmed` requires. No assertion changed. |
| `TestBackfillIsPaced` after a peer's fast copy | Justified. The old case required the stall of NODE-25. Its count is still exact, and `TestPeerDoesNotWaitForAPacedBackfill` bounds the fast copy's rate and total. |
