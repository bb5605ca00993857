# An independent test of late dust and of empty logs

A model that had written neither tested the fixes of LAST-721 and LAST-723, with separate processes on one busy machine. Neither caused a new bug.

## What held

| Fix | Test | Result |
|---|---|---|
| LAST-721 | A closed exchange on geth got 230,000 dust deposits, and then 260,000 of the withdrawal minimum | The queue reached 408,692, and the rest was lost as documented. Three probe deposits, one of exactly the minimum, were refunded within 4 EVM blocks. A node needed under 900 MB. |
| LAST-721 | In that run, one node was down during the second flood, one lost its data and fetched a snapshot of 14 MB, and one was killed | Each was live after about 10 s or less, and those three alone signed the next refund. |
| LAST-721 | The same with `payout_queue_max` 1,000, and a fetched snapshot of 27 MB with about 400,000 refunds | The same. |
| Both | The audit of the first run, with 506,502 token logs | No violation, after 190 s. |
| LAST-721 | 6,000 late deposits on the simulated ledger, with `payout_queue_max` 1,000 and a restart | All were refunded, and the audit was clean. |
| LAST-723 | Its script | It passed. |

## What broke

| Find | State |
|---|---|
| [DUST-800](bugs/DUST-800-fee-limit-stops-small-batches.md) | Fixed for batches that fit with a margin |
| [DUST-801](bugs/DUST-801-verifiers-believe-empty-logs.md) | Fixed |
| [DUST-802](bugs/DUST-802-fuzz-target-had-no-endpoint.md) | Fixed |

Another model [tested those three changes](review-fee-limit-and-empty-logs.md).

## The changed test

`TestDustNeitherExcludesNorDelaysALargeLateRefund` checks more than before, except in one case. It had shown that a deposit of exactly the withdrawal minimum is paid in the first batch behind full dust, and its buyer now deposits twice that.
The final comparison covers the case again: 249 deposits of the minimum are in that batch. The run on geth showed it too. The bound of 1,000 that it no longer fills does not exist any more.

## Not tried

A large queue on the simulated ledger, whose blocks hold only 500 deposits. The end of the rising minimum, version 6's activation during a closing, and a public provider.
