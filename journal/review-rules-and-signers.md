# An independent test of the fixes of the rules and the signers

A model that wrote none of these fixes read them and tested them on real processes, on four shared cores: the freeze of version 5, conditions, paced refunds, eviction slack, RULES-1, 2, 4, 5, 6 and 8,
the amendment of a triggered stop, LIMIT-1, and SIGNER-1, 2, 3, 5, 6 and 7.

## What broke

| Find | Origin | State |
|---|---|---|
| RULES-30: with 25,000 bids, a transaction of six deposits waited 12 blocks during a paced eviction, against 1 with 699c950e | Caused by the fix of RULES-1 | Open; [slots for it would be the empty ones of RULES-1](refund-slack.md#what-remains) |
| [RULES-31](bugs/RULES-31-few-deposits-leave-empty-slots.md): six deposits made a later eviction take 41 blocks | Left by the fix of RULES-1 | Fixed for that case; fewer empty slots remain |
| [SIGNER-30](bugs/SIGNER-30-abstention-forgets-configuration.md): a restarted signer abstained only once | Left by the fix of SIGNER-6 | Fixed |

## What held

| Test | Result |
|---|---|
| Two nodes of 699c950e beside two new ones, under versions 4 and 5, with 100 blocks of random operations. Some had conditions, or voted on the new parameter. | Blocks, transactions, orders, fills, rejections and statements were equal byte for byte, also after a replay. So were the account streams, which were compared under version 5. Only `/v1/network` differs: it lists `exchange_id_required`. |
| The same operations under version 6, on new nodes | The audit was clean, and the streams gave the state's open orders. |
| A late replacement, and a market buy that exhausts its balance | History, statement, CLI and audit were right. |
| A genesis that requires the exchange id | Heartbeats, payouts, orders, a vote, a bond and a key rotation worked. |
| `scripts/check-upgrade` with 4 nodes: from 699c950e with the nodes first and with the ledger first, and from 5461ec3 through 699c950e | All passed. The old CLI traded and withdrew under version 6, and verified a balance in one run. The script first needed to switch the headers in the step to 0.5.0. |
| `refund-storm` with its large bids made distant, 10 nodes, 1 s blocks | With six dropping forks of two blocks, 3 or 4 blocks apart, with 3 slow signers, and with both: 26 to 32 blocks. |
| The seven `refund-storm` scenarios with 10 nodes in both profiles; `quorum-loss` with 10 and `all-failures` with 25 in `standard`, at 1 s | All passed without `--lockstep`. |
| The scripts that first showed the RULES, SIGNER and LIMIT bugs above, except that of SIGNER-3 | All passed. |
| 1,800 seeds of the simulation at 22a2a3cd, which now has conditions, required ids, amendments of stops and market buys | No failure. They had 684 late replacements, 8,338 operations without a required id, 934 exhausted balances and 151 amendments after a trigger. |
| The planted bugs, three of them new, at 50a6d717 | All were found. |

`all-failures` in `fast` with 25 nodes still fails (SCENARIO-1). Its refunds took 80 to 216 blocks in four runs, and 74 to 206 in four with 699c950e; its bound is 50 and the deadline 480.
With 10 nodes it fails in `standard`, where no signer of the remaining nine can be suspended; the run in `fast` was stopped.

## The changed tests

| Test | Verdict |
|---|---|
| `computeReserveMax` | The old check lacked a rule that version 4 has. The new branch had no test, and now has one. |
| `pacing_test.go` | As strict: every old row remains for version 5. |
| `TestBatchesOfOneEvictionDrainAtOneABlockThroughRestarts` | Weaker, because it accepted any batch length. It now requires at least 400. |
| `scenarios/market_order.txt` | The old outcome was RULES-6 itself. `TestMarketBuyTradesUntilItsBalanceEnds` has the removed case, for both versions. |

## Not tried

- Versions 1 to 3 beyond their recorded fixtures, an EVM chain, and scenarios with 100 nodes.
- The simulation's 44 traders cannot cause an eviction with slack, and it changes no tick or lot.
- From reading only: the audit checks a needed switch only if that had a time; the simulation checks the rest. A fork across the activation can include an operation with conditions in a block of version 5, where it is malformed.
