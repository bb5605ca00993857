# An independent test of the shared lag, the audit's logs and the scenarios' fees

A model that had written none of them tested the fixes of STALL-700 to 703, and the second fixes of EXTERN-5, CHAIN-2 and WALLET-3. It ran separate processes on one busy machine, and compared them with 5aca3725.

## What broke

| Find | Caused by | State |
|---|---|---|
| [LAG-700](bugs/LAG-700-large-receipts-end-the-audit.md) | EXTERN-5 | Fixed |
| [LAG-701](bugs/LAG-701-scenarios-lost-their-high-fees.md) | The change of the scenarios' fees | Restored |
| [LAG-702](bugs/LAG-702-slow-finality-suspends-a-signer.md) | CHAIN-2 | Fixed |

No other model has tested those three changes.

## What held

| Fix | Test | Result |
|---|---|---|
| EXTERN-5 | An audit of 700 blocks on a geth with its default state scheme, log index and limits | It needs no archive node. |
| CHAIN-2 | `TestSharedLagMatchesAReferenceAndSurvivesSnapshots`, with random lags | The rule reads only hashed state and the chain id. A registry that restarts in every block gets the same hashes. |
| CHAIN-2 | Ten signers on geth at a finality of seven heights | They were healthy once a stopped seat had become silent. Until then, its last lag kept them `lagging`. |
| STALL-700, 702 | Their scripts on geth | Both passed. |
| STALL-703, EVM-402 | New tests of the recorder's cursor, and of `deploy` on chain 97 | Each fails without its fix. |
| LAG-701 | `refund-storm-forks --evm --nodes 10 --block-interval 2s` | It passed at up to 220 gwei. The refunds took 41 blocks, as before. |

The exchange's reference model has no signers' health, so the new test holds the only reference of the shared lag. The audit applies `lag_blocks_max` alone, and so names `lag` as the cause of a delay by slow finality.

## The late block of the promise check

In the [earlier run](review-stall-reports.md), a fork replaced full block 48, and with it the anchor of the next batch. No signer reported the new block 48 before block 51 appeared, and block 53 paid that batch.
The first 70 s were repeated with that seed, 7 nodes, 60 traders and blocks of 1 s. The times are the sums over the signers while the filler ran.

| Build | Cores | Running | Waiting for a core | `G7-full-blocks` |
|---|---|---|---|---|
| Current | 14, shared | 21 s | 107 s | Passed, with the same fork |
| 5aca3725 | 4, shared | 10 s | 189 s | Passed, with blocks up to 2.2 s apart |
| 5aca3725 | 4, shared with the next row | 5 s | 175 s | Late: block 51 paid 0 and left 718 |
| Current | 4, shared with the row above | 5 s | 195 s | Late: block 52 paid 210 and left 86 |

So a lack of cores caused it, and no recent change. The margin is small: on 14 cores, [the fork cost another block](independent-check.md#a-fork-of-full-blocks-can-cost-another-block). No run had idle cores.

## A lead

On an EVM chain, all nodes send their heartbeats in the same height, because `computeKeyOffset` reads the first bytes of a key, and those are a constant prefix there. No harm was seen, and it is unchanged.

## Changed tests

| Change | Verdict |
|---|---|
| The mock of `eth_getLogs` serves receipts | As strict: it kept every case. |
| CHAIN-2's expected failure uses an EVM chain and version 5 | Right: the bug concerns only that chain, and an ordinary test covers version 6. |
| The scenarios' base fee was lowered to a fifth | Looser, and restored. |

## Not tried

WALLET-3 and STALL-701 were only read. No public provider, no finality beyond seven heights, and no activation of version 6 during slow finality was run.
