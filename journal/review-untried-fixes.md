# Review of fixes that no independent tester had run

A model that wrote none of these fixes ran them as separate processes, with other triggers than their scripts have. Each run was made once, unless the row says otherwise.
It also [reviewed three changed fault tests](timing-of-expected-failures.md#review). The exact check of closing payouts and five merged copies of test code are as strict as before, by reading.

None of the fixes had caused a new bug. One was incomplete: [BACKLOG-800](bugs/BACKLOG-800-time-of-a-wallet-withdrawal.md), which is fixed.

| Fixes | Trigger | Result |
|---|---|---|
| EXTERN-2, EXTERN-3, CHAIN-7, CLIENT-305 | TypeScript on geth, behind a mock wallet with a cache, under a reorg every 4 s. Withdrawals and deposits were sped up, stripped of their tag, altered, cancelled, starved of gas, replaced by equal calls, and resumed. | 32 of 32 results matched the chain, twice. With the client of 0.5.0, 29 never ended. |
| CHAIN-4, 5, 6, 17, CLIENT-305 | The CLI followed its hints after timeouts, speed-ups with a suffix and cancellations, also for refused payments and refunds. Four processes deposited with memos at once. | 36 of 36 endings were right, three times. The withdrawals had the wrong time. |
| CALL-7 | Six Go programs on a halted exchange, on streams and HTTP, with five forks that dropped 20 transactions | 60 of 60 transfers were paid once. |
| CALL-8 | Go with receipts, and TypeScript over HTTP, during three price drops | All 300 deposits were confirmed, twice. In the second run, the lookups of 108 had an eviction's refund. |
| CALL-9, CLIENT-301 | On geth with relay fees, a burst of 52 operations, and then Go and TypeScript with one trade-only key | Each call that lost its number failed within 7 s, and had no order. |
| CALL-12 | A node called the file pending or included, or answered for another transaction, to the CLI and to TypeScript | Six files executed once, and only their repetitions were `already_submitted`. |
| CLIENT-300, 302, 304 | Two lists of 26,000 trades under new trades and a killed node; resumed, included and cancelling calls before a failover; 2 to 200 ids among 12,000 orders | Held. A cancel-all took 0.3 s. |
| CLIENT-303 | A wait from before a closing's payment, and another wallet's claim 150 blocks later | Held |
| BOT-30, 32, 33 | The complete node was last and slow; restarts during and after the halt; amendments and WebSocket orders during a reset and a pause | Held. After a lost directory no switch is set, which is CONNECT-401. |
| TOOL-11 | A backup that lacked one or two blocks, manual forks and restarts | No final block changed. |
| TOOL-400 | Backups and two kinds of restore on 63 disks with few inodes or bytes | Each failure had an error and no partial chain, and its repetition succeeded. |
| LEDGER-403 | Two handovers, a backup from between them, and kills | The empty replica waited, and then joined. |
| CANCEL-700 | The program ran for 5 ms of each 20. | In 1 of 30 rounds one order stayed open. The driver counts a call as begun a few instructions before it takes its position, so we suppose that this is [the remaining race](bugs/CANCEL-700-cancel-overtakes-at-the-mutex.md). |
| OPS-400 | Six real forks made 19,975 refunds take 53 blocks. The ledger was then restored from a mirror. | The audit attributed 13 late blocks to forks, before and after. |
| LEDGER-500 | One of 11 signers replaced its key twice under a filler. | It fetched no block after either replacement. |
| The reverts for PUSH-700, PUSH-701 and FILL-700 | Their scripts with other settings: a wiped signer beside a frozen backup with the current key; mirrors with 2.4 Mbit/s; four amendments of each order in a call | No halt, no switch of a mirror, and no read got 429. |

**Not tried:** LEDGER-401, TypeScript's side of CHAIN-6, CALL-9 beyond the account table, the page, a wallet that wraps its call in a contract, and a real wallet.
