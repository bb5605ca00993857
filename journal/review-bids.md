# An independent test of the large bids, token corrections and deletions

A model that had written none of them tested the fixes of RULES-8, RULES-3, CORE-400 and RULES-30, and the [deletion of the code for 0.4.0](release-4-compatibility.md). It read each change, and ran separate processes with up to four nodes.

## What broke

| Find | Caused by | State |
|---|---|---|
| [BIDS-700](bugs/BIDS-700-rejected-replacement-evicts.md): a rejected replacement evicted others' bids | RULES-8 | Fixed |
| [BIDS-701](bugs/BIDS-701-reduced-bid-displaces.md): a reduced bid still displaced near bids | RULES-8 | Fixed |
| [BIDS-702](bugs/BIDS-702-manual-names-a-missing-command.md): the manual named a missing command | RULES-3 | Fixed |
| [BIDS-703](bugs/BIDS-703-released-example-does-not-compile.md): the market maker of 0.5.0 did not compile | The deletions | Fixed |

The reference model also had a wrong unit in the amount that a market's bids of one block hold. It admitted bids at step 4 that the rules refuse, which only a test with several markets and a large listed one showed. The rules were right.

## What held

- **Large bids.** After the fixes, 6,000 random cases with stops, ladders, replacements, reductions and a listed market agreed with the model, and evicted nothing.
- **Replay time.** With 200,000 resting bids, a block of 50,000 small bids took 49 to 56 ms on a shared machine. Ten large bids in it, with 181,413 displacements, made that 159 to 220 ms.
- **Corrections.** Three owners corrected an issuer and the decimals. A node restarted after a kill, and the CLI of 0.5.0 traded the token. 300 random cases with forks and snapshots agreed with the new model of the catalog.
- **Predecessors.** An export of a closed exchange named its custody. The successor rejected a withdrawal to it, also after a restart, and both audits were clean.
- **Stored data.** A devnet of each of the five releases opened with its own genesis file and the same state hash, and audited clean. Those of rules versions 1 to 3 were recovered without nodes, and only replay, as with 0.5.0.
- **Upgrade.** Four nodes went from 0.4.0 through 0.5.0 to this tree under traffic. After BIDS-703, the market maker of 0.5.0 quoted on a devnet of this tree.
- **Holdings.** By reading, every change of a held balance updates the counter, including a rollback and a restore.

## The arguments for leaving bugs open

- [CORE-11](bugs/CORE-11-refunds-exceed-queue-bound.md) holds. During a stall, each sender needs a record, and a commitment in its place would need old blocks to pay from.
- [CORE-166](bugs/CORE-166-withholder-earns-fees.md) holds. One more option is to require a signature in some executed batch of each period. A withholder would sign that one, and a distant signer may never be among the first.
- `lagging-nodes` in `fast` has a wrong bound. `stall_blocks_max` counts the blocks between payments, so 1 converts to (1 + 1) × 12 − 1 = 23, and the scenario's own delay produces 17. One earlier run had 26, which would still fail.
- `all-failures` in `fast` has the bound of a paced eviction without faults, and relies on a leave that lowers the collateral. That is false for 25 equal bonds. But 20 nodes also took 64 blocks, so the bound alone does not explain the misses. No bound was changed.

## Not tried

An EVM chain, a theft's export, swaps beside a large bid outside the general property test, a large bid at a stale price or during a rotation, the page, the TypeScript client, late refunds at half of a queue on real processes, and any run of a scenario.
