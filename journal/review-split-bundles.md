# An independent test of split bundles and of one faulty backend

A model that had written neither tested the fixes of GAS-800 and GAS-801. It used four nodes and geth with its default limits, as separate processes on one busy machine. It found no bug that a fix had caused, and two cases that GAS-801's fix had left.

## What held

In the first four rows, ten lanes submitted two transactions of 4 KB each, at about 200 gwei. Each executed once, within 5 s, and the audit was clean.

| Fix | Test | Result |
|---|---|---|
| GAS-801 | A split whose lanes span several bundles | Each lane kept its order. |
| GAS-801 | The base fee fell after the cancellation, and a block had the old bundle and the new ones | The traders paid the same fees as without duplicates. The relay paid for both copies. |
| GAS-801 | A reorg replaced the cancellation by the old bundle | The same. |
| GAS-801 | The deriver was killed while split bundles were pending | The same. The new process posted them again, at the relay's cost. |
| GAS-801 | The same load at 5 gwei | One bundle, and no cancellation. |
| GAS-801 | One transaction of 32 KB at 436 gwei | It cost the relay one cancellation, and stayed `pending`. Another account's transaction and a cancel took 1 s. |
| GAS-800 | A random half of `eth_getLogs` got an empty list or an error | The CLI reported all 8 true payments, and called all 8 forged receipts invalid. TypeScript called no true receipt invalid in 40 attempts, and accepted no forged one in 120. |

## What broke

| Find | State |
|---|---|
| [GAS-810](bugs/GAS-810-oversized-transactions-fill-the-pool.md) | Open |
| [GAS-811](bugs/GAS-811-bundle-neither-raised-nor-cancelled.md) | Fixed, and [tested by another model](review-cancelled-bundles.md). |

## The tests of the custody role's revert

The tests of ROLE-810 and ROLE-811 and the expected failure of OPS-800 all pass, and all fail on the source from before the revert.
The deleted tests covered only the removed rule and its record. ROLE-801 has no test now, but it needs a role that has moved after a closing, which the others exclude.
`simulateUpgrade` now deletes a key that nothing writes, so it is a plain restart. It would miss a new record under another prefix.

## Not tried

Mainnet's finality delay, with which many split bundles could reach the wallet's limit of 256 unfinalized transactions. A `bundle.key` with little ether, a restart of geth, a public provider, and the limits that GAS-800's file states.
