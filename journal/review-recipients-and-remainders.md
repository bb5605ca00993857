# An independent test of EVM recipients, remainders and stalls

A model that wrote none of these fixes tested them on real processes, on 4 shared cores of a busy machine. One had weakened a promise, and two changed checks were wrong.

## What held

| Fix | Trial | Result |
|---|---|---|
| EVM-404 | A network of 699c950e upgraded and activated version 6 on geth, while the CLI and TypeScript paid 71 new addresses. | Each result matched the token's balance. The 4 payments around the activation were rejected, with an explanation that blamed the client's release and is now corrected. |
| EVM-404 | Withdrawals, transfers, memos and a listing, with `0x` and `kal` addresses, from both releases | As documented. The CLI of 699c950e can pay only its own address. |
| EVM-400 | About 100 raw deposits with remainders, under reorgs, killed derivers and a deleted store | The sums were exact, and the audit was clean. On a deployment of 699c950e, old and new derivers gave equal hashes. |
| CALL-50, CALL-70 | A cancel that overtakes a memo's order: 6 cases in Go, and 6 in TypeScript on geth | Every missed order was reported. It stays open (CLIENT-401). TypeScript also reported 2 orders that the cancel had closed. |
| CORE-300 | A transfer to a node that a theft had halted, also after its restart | Refused, while a cancel-all passed. 699c950e sent all. |
| CALL-35, LEADS-7 | A rotation before a pending transfer; funded keys with and without a grant or an order | As documented |
| CONNECT-300 | 2,000 concurrent orders from CCXT on geth | All were placed. |
| EVM-401 | A paused and a killed geth | The 404 ended after 2.2 s and 0.4 s. 699c950e gave it for all 9 s. |

The tests of both TypeScript fixes, EVM-401, the audit's payees and the Go wallet's memo fail without their fixes. No test covers the Go wallet's call of `startWalletCall`.

## What broke

- The fix of [RECORD-302](bugs/RECORD-302-nodes-disagree-about-a-stall.md) weakened O12, and left a second cause that failed the promise check on geth. With both corrected, that seed passes.
  The cost is EVM-20: 10 reorgs to an empty branch gave 9 stalled blocks, on which all nodes agreed. The slowest accepted finality gave none in 32.
- The audit's comparison with the tokens' logs was [looser than before](bugs/EVM-400-lost-remainders.md), and is exact again.
- The promise check estimated its start from block timestamps, which run ahead on geth, and so reported 4,045 true deadlines. The record now has that time. It also accepted `NamesWallet` anywhere.

## The other changed checks

| Change | Verdict |
|---|---|
| The tests that name a wallet, use deployment version 1, or expect LEADS-7's error | As strict. Each old expectation was the bug or the old rule. |
| The tests of the second transaction | Rightly removed with it, but CLIENT-401 had lost its expected failure. It has two now. |
| The second reserve of a batch that was sealed ahead | It matches `countReservedSlots`, and excuses nothing else. |
| The simulation's first seeds | They draw the released mix. Four of six still diverge, presumably because the product's messages draw from the same generator. No default seed stays under rules version 5; 24 passed with `--rules-version 5`. |
| No excuse for `mempool` after a rotation | Too strict for a rotation between a true report and its probe. Exactly that is excused now. |
| A client's `NeedsSwitch` | It passes after any earlier request for the switch, so a client that kept it after a removal would pass too. |

`run-local standard` with seed 1551625889 ran twice. Every check passed except `G7-full-blocks`, which was `LATE` by 1 and 2 blocks, the second time after a fork of full blocks (KNOWN-1).
699c950e was late by 3 blocks with that seed on the same cores. The second run had no stall for `stall-reports`.

## Not tried

A payment to another wallet from the page, the page's display of a false heartbeat, CONNECT-400 with nodes that really prune, and the promise check in `fast` or with `CONDITIONS=true`.
By reading, a stranger who both grants and first funds a new address makes its cancel-all report `unused_account` until it has had an order.
