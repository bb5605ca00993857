# An independent test of the fixes that testers made

A model that had written none of them tested the fixes of BOT-30 to 34, CHAIN-30 to 32, RULES-31 and SIGNER-30.
It read each change, and ran a ledger or geth, the nodes and the clients as separate processes. No other model has tested its own three fixes.

## What broke

None of the ten fixes caused a new bug, but four were incomplete.

| Bug | Left by the fix of | State |
|---|---|---|
| [BOT-50](bugs/BOT-50-closed-orders-adopt-switch.md) | BOT-31 | Fixed. CONNECT-401 remains for a lost or restored directory. |
| [CHAIN-50](bugs/CHAIN-50-fast-devnet-needs-switch.md) | CHAIN-30 | Fixed |
| [CHAIN-51](bugs/CHAIN-51-doubled-tip-passes-fee-limit.md) | CHAIN-32 | Fixed |
| With 26 single deposits in place of 6, the second eviction takes 41 blocks, and the audit reports P2. The three reserves of 5, 20 and 80 slots still leave 79 empty. | RULES-31 | Open, as [its design](refund-slack.md#what-remains) predicted. With 150 deposits it also takes 41, which the audit excuses. |

## What held

- The scripts of BOT-30 to 34, CHAIN-31, CHAIN-32, RULES-31 and SIGNER-30 pass, as do those of BOT-1 to 19 and REPORT-1.
- With the chain of an EVM devnet 70 s ahead, the CLI and the TypeScript client place orders.
- Restarted signers also keep the price while their source gives an invalid one for 35 s.
- A cancel that names the right exchange is still relayed for an account without free funds.
- After BOT-50's fix, the switch is right in the same 14 of 18 combinations as in [the connector's review](review-connector.md). The other four are CONNECT-401.

The ten fixes changed no assertion of an existing test.

## Not tried

BOT-30, 32, 33 and 34 got a reading and their own scripts, but no new case. The connector's throughput was not measured after BOT-50's fix, and CHAIN-51's was not run with a relay at a least tip of 40 gwei.

## The last fixes

Another model tested CALL-50, RULES-50, BOT-50, CHAIN-50, CHAIN-51 and TOOL-50 on real processes. TOOL-50's fix had caused CALL-72, and CALL-50's had left CALL-70. The others held.
It accepted the promise check's excuse for CALL-35. It rejected marking KNOWN-3's case with slow signers as a race, since no run has passed, so that case is an expected failure again.
