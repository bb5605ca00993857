# An independent test of the fixes for EVM chains

A model that wrote none of the fixes read them, and ran the unchanged programs on geth with its default fee limit. The figures are those of single runs.

## What held

| Fixes | Test | Result |
|---|---|---|
| CHAIN-1, 8 to 12, 14 to 16; EXTERN-1, 4, 5; REPORT-3 | The scripts that first showed them. The stranger of CHAIN-1, 8 and 14 had to offer 50 gwei in place of 100. | All pass. |
| Compatibility | Four operators of 699c950e upgraded one process at a time under reorgs, voted for rules version 6, and replaced a signing key. Both releases then derived the chain again. | 106 withdrawals were paid once. All 62 heights had equal hashes, and the audit passed. Both releases' CLIs placed orders in the mixed network and under version 6. |
| Compatibility | A devnet of 699c950e, resumed | It traded and paid. |
| Certificates | A key replacement and a departure | No call reverted in the 20 s after either rotation. |
| EXTERN-1 | Full blocks raised the base fee to 174 gwei. | Payouts stopped at about 60 gwei, as documented, and resumed without a restart. Then 17 calls executed and 45 reverted. |
| REPORT-3, CHAIN-15 | Endpoints with 200, 350 and 500 ms of latency; a clock 10 and 16 s ahead; pauses of 12 and 30 s | Nodes were stale only at 500 ms, in 55% of the samples, and in the long pause. 699c950e was stale in 29% at 350 ms and always at 500 ms. |
| EVM-20 | Reorgs whose orphans one deriver misses | No stall in 450 samples; 699c950e reported 30. |
| CHAIN-2, EVM-5, EVM-30, EXTERN-7, REPORT-8 | Finality of 12 s; an account without available funds; an audit through a proxy that limits ranges and rates | The set rotated, 20 switches and a cancel with 20 closed ids were relayed, and the audit passed. |
| Dust refunds | 50 refunds of one base unit | Relays earned 4 fees; with 699c950e, 54. |
| Forged `resumeBatch` | One for custody's next sequence number | It is not pending; 699c950e counted it. |
| Short intervals | `steady` and `signer-rotation` at 250 ms, and `quorum-loss` at 100 ms, with 5 or 7 nodes | No violation. |

## What broke

- [CHAIN-30](bugs/CHAIN-30-fast-devnet-rejects-orders.md) and [CHAIN-31](bugs/CHAIN-31-rejected-cancels-relayed-unpaid.md), from the conditions of rules version 6, and [CHAIN-32](bugs/CHAIN-32-suggested-tip.md), from EXTERN-1 and 4. They are fixed, and no other model has tested those fixes.
- CHAIN-33 is open, and 699c950e has it too. `scenario run signer-rotation --evm` exits with 1 with 10, 13 or 25 nodes, because relays pay sooner than the trace's exact expectations allow. If a block then has over 500 payouts, `unused_transfer_slots` underflows.
- Duplicates after a congestion are a new cost, which [the design](evm-relay-certificates.md#what-it-costs) records.

## Changed tests

| Change | Verdict |
|---|---|
| A certified copy with a low tip is no longer a case that must be ignored; the outbid relay is alone | Weaker, but each old assertion contradicts the new invariant of one height. |
| A resumption and the next batch share a block; the stall test; the limits of derivation under both versions | As strict or stricter. The old stall test expected the bug. |
| The fee window's floor is 64; a seat has 64 unpaid fees a minute | Right: the old values were CHAIN-11 and CHAIN-10. |
| The launch test has `--block-age-max 0`, and so has the devnet | Needed for stepped blocks. But no test with real processes now runs the default. |
| Scenarios keep `--rpc.txfeecap 0` | Justified: `steady` reaches 221 gwei. They show nothing about the default. |

## Not tried

EXTERN-9 beyond its own test, the Amsterdam rules, more than 25 operators, separate geths with real propagation delays, a faulty certified relay, a clock over 20 s ahead, and the TypeScript client on a fast devnet.
