# An independent test of lowered gas limits and of empty logs

A model that had written neither tested the fixes of DUST-800 and DUST-801. It used four nodes and geth with its default limits, as separate processes on one busy machine. One fix caused a new bug, GAS-802.

## What held

Each row is one run.

| Fix | Test | Result |
|---|---|---|
| DUST-800 | The base fee swung between 40 and 250 gwei, with reorgs, restarts of derivers and one burst of 300 withdrawals | All 593 were paid once, within 3 heights, and the audit was clean. Duplicates and cancellations used 6 of 28 million gas. |
| DUST-800 | The same with one block for each height | All 641 were paid once, within 5 heights. |
| DUST-800 | The same on an exchange of 0.5.0, with two old and two new derivers | All 615 were paid once, within 3 heights. |
| DUST-800 | Recipients emptied their balances just before a lowered call | No transfer was refused, lost or paid twice. |
| DUST-801 | A proxy moved the payment or the batch of four receipts to earlier heights | The CLI called each invalid, and accepted the unchanged ones. |
| Both | The 22 earlier reproductions for EVM chains and external endpoints, and `make test-evm-web` | They passed. |

## What broke

| Find | State |
|---|---|
| [GAS-800](bugs/GAS-800-one-backend-omits-logs.md) | Fixed |
| [GAS-801](bugs/GAS-801-large-bundle-blocks-a-gateway.md) | Fixed. Twelve bursts of 80 KB then executed within 3 s each, between 120 and 400 gwei, with reorgs and a restart. |
| [GAS-802](bugs/GAS-802-recipients-revert-a-lowered-batch.md) | Open |

[Another model](review-split-bundles.md) has tested those two fixes.

At 200 gwei, a withdrawal took 3 heights without any fault, and one reading of the nodes' status was `stalled` with no payout unpaid. DUST-800's row now says so.
A relay also logs once a minute that the fee limit excludes the full gas limit, although it pays with a lower one.

## The changed tests

The mock endpoints gained modes, and no existing case became weaker. `FuzzVerifyEVMReceipt` is stricter than before. That verdict is from reading the changes.

## Not tried

More than four relays, whose duplicates grow with their number. A resumption or a rotation under the fee limit with separate processes, a token that is upgraded, a restart of geth, and a public provider. The TypeScript verifier got forged receipts only in unit tests.
