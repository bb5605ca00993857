# Limits and leads that the known issues of 0.5.0 lacked

A model read the manual and the journal of 699c950e, and listed each fault that its known issues omitted or misclassified. This is how each ended.
"Open" means a row of the [known issues](../docs/known-issues.md), which says whether it has a test.

## Omitted faults

| Fault | Result |
|---|---|
| Signers that got a final block lose power while their syncs are late | Open: KNOWN-4 |
| EVM remainders, minted coins and early transfers are lost | [Remainders are fixed](bugs/EVM-400-lost-remainders.md). Open: EVM-400 |
| A deposit after a closing is lost | [Refunded](bugs/CLOSING-late-deposits-were-lost.md) while a threshold runs. Open: CORE-400 |
| Removed replicas resume as a second ledger | Narrowed. Open: LEDGER-400 |
| Lost keys freeze custody | Open: KNOWN-25 |
| A plain key's cancel-all misses its account | Narrowed. Open: LEADS-7 |
| One node misreports orders and grants | Open: CLIENT-400 |
| A retired producer key forges receipts | Open: HANDOVER-1 |
| Fillers exhaust an EVM height | [Seats have a reserve](bugs/CHAIN-14-height-budget.md). Open: EVM-2 |
| A fork of replayed blocks does not judge substitutes | [Fixed](bugs/LEDGER-401-fork-of-replayed-blocks-keeps-substitutes.md) |
| Wrong clocks misdate a block | Open: CLOCK-1 |
| A frozen EVM endpoint looks idle; a node without one answers 404 | Fixed: [REPORT-3](bugs/REPORT-3-frozen-endpoint.md), [EVM-401](bugs/EVM-401-absence-without-an-endpoint.md) |
| A new connector forgets or confuses client order ids | Open: CONNECT-400, CONNECT-402 |
| The audit cannot name a fork after a restore | [Fixed](bugs/OPS-400-audit-misses-forks-after-restore.md) |
| Rules before version 4 sign nothing | Open: OPS-401 |
| Forced resumes share an epoch | Open: LEDGER-404 |
| Forks and two paused replicas slow blocks | [Not reproduced](bugs/LEDGER-405-slow-blocks-after-a-pause.md). Open: LEDGER-405 |
| Calls stay unconfirmed | Open: CLIENT-60 |
| The Amsterdam rules slow refunds | Open: EVM-403 |
| Pacing alone makes refunds late while a tenth of the blocks execute no batch | Not reproduced under rules version 6; see below. RULES-31 is what remains. |
| Payouts take 3 or 4 blocks without a region, and are late after a pause | [Narrowed](bugs/LOAD-400-payouts-without-the-leaders-region.md). Open: LOAD-400, CALL-60 |
| In `fast`, steady delays suspend nobody, and `all-failures` fails | Open: CORE-402, SCENARIO-1 |
| A large block has no statement | [Narrowed](bugs/API-400-statement-of-one-large-block.md). Open: API-400 |
| One small ask triggers a stop | Open: CORE-401 |
| A replica exits when it copies from before a handover | [Fixed](bugs/LEDGER-403-copy-from-before-a-handover.md) |
| A header has room for 15 handovers | No bug: the manual states that limit. |
| A restore trusts a mirror's attachment, and a failback any ledger | [The failback is fixed](bugs/LEDGER-402-mirror-trusts-unsigned-data.md). Open: LEDGER-402 |
| A later heartbeat hides a false one | [Fixed](bugs/WEB-400-false-heartbeat-replaced.md) |
| A node overstates a sequence number or a height | Open: WEB-35 |
| No-ops carry orders through an overload; two signer keys suspend downloads | Fixed before 699c950e: [KNOWN-7](bugs/KNOWN-7-no-op-carries-orders.md), [KNOWN-17](bugs/KNOWN-17-signers-suspend-mirror.md) |
| A mirror delays single blocks | [Fixed for signers](bugs/NODE-401-trickling-mirror.md). Open: NODE-401 |
| Runs that nobody explained | [Still unexplained](bugs/KNOWN-unexplained-runs.md), and not tried again. No trigger is known from which to write a test. |
| A client leaves an overloaded node late | [Replaced by the trader stream's heartbeat](bugs/API-63-overloaded-node-left-late.md) |

The pacing was compared again with unpaced refunds, in 600 random runs of the outbox. Each had one or two evictions, withdrawals and deposits, and no batch in a tenth of its blocks, but no rotation or slow signature.
Under version 5, five runs missed the 40 blocks only with pacing. Under version 6, none did. In both, 73 missed them with and without it.

## Misclassified rows

The known issues now have one section for each class, and a test compares them with the README and with the expected failures.
KNOWN-1, EVM-30, LEDGER-270, ARCHIVE-2 and ARCHIVE-3 have journal entries of their fixes. EVM-20 is a wrong answer, EVM-3 a loss, and the fillers' rows are security holes.

## Promises and tests that had been narrowed

| Change | State |
|---|---|
| G6 gave up 4 GiB in `fast` | The bound has [returned](bugs/CORE-170-memory-of-an-eviction.md). Four free cores remain a condition, and CORE-170 has the rest. |
| P3 ended when a closing pays | It now covers late deposits. |
| G7 in `fast`, G8's reliance on the signers' disks, and P2 on an EVM chain | Unchanged. LOAD-400, KNOWN-4 and EVM-403 list the cases. |
| Rows left the list without a fix | They are back as LEADS-7, OPS-401, NODE-82 and CLIENT-400. |
| The benchmark hid first calls | It [measures them again](first-calls.md). |
| The README's 0.8 s omitted a slow gateway | [A run with one](../docs/performance.md#the-fast-profile) now gives 0.79 s. |
| The promise check excused EVM-20 | It no longer does. |
| The planted livelock of elections, the looser expectations of `all-failures` in `fast`, KNOWN-26's `race`, and the single replica in the test of a gateway's loss | Unchanged |

## Fixes that had no independent test

Models that wrote none of these have since tried them on real processes. "Last trial" marks those that nobody had reached, which one model then ran once each, with the code for 0.6.0.

| Fix | Result |
|---|---|
| CONNECT-2's window of sequence numbers | Held after a crash just after the start with a lagging gateway, and through lost directories and power losses. No client order id executed twice. |
| VENUE-1's refusal by a closed exchange | It missed syncing and halted nodes. Fixed: [CORE-300](bugs/CORE-300-syncing-node-of-closed-exchange.md) |
| VENUE-4's lapsed listing | The successor could issue that token. Fixed: [TOOL-9](bugs/TOOL-9-lapsed-listing-in-successor.md) |
| A restore with a damaged `latest.json` | It missed an outdated one, and damaged pages. Fixed: [TOOL-5](bugs/TOOL-5-restore-with-damaged-index.md), [TOOL-6](bugs/TOOL-6-restore-omits-last-segment.md) |
| EVM-7's batches behind a rotation | Last trial: two of seven operators left amid withdrawals on geth. All 14 batches executed in the next block, one of them in the block of its rotation. |
| VENUE-3's end of the switch in a key rotation | Last trial: an order outlived a switch of 25 s after `key rotate`, and was cancelled without it. |
| WALLET-30's issuer | Last trial: on geth, the CLI refused a `kal` issuer, and a wallet's vote was recorded. A raw vote was not sent. |
| VENUE-2's notices | Last trial: Chromium announced an outgoing transfer behind 24 to 499 incoming ones, and the limit behind 500 and 520, also after a reload. It counted all of 30 withdrawals. |
| CONNECT-3's whole milliseconds | `paginate` [returned all of 12,500 records](review-connector.md). Open: [CONNECT-4](bugs/CONNECT-4-paginate-skips-trades.md) |
| The failback delay of each endpoint | Last trial: after a rolling restart of three replicas, all four nodes were back at their first one within 53 s. An earlier restart had doubled their delay to 60 s. |
| The two changes of the backpressure | Their limit overshot, and forks started it. Narrowed. Open: [LOAD-2](bugs/LOAD-2-starved-signers-paid-for-deferred-work.md) |
| Saved heads | Held through power losses of 708 disks that dropped unsynced writes, in both profiles. |
| 503 on a stale EVM node | It came late, and missed the accounts. Fixed: [CHAIN-12](bugs/CHAIN-12-old-account-during-catch-up.md), [CHAIN-15](bugs/CHAIN-15-late-stale-mark.md), [EVM-401](bugs/EVM-401-absence-without-an-endpoint.md) |
| The archiver's wait, and the wait for block 1 | Last trial: an archiver that started 6 s before the ledger wrote a valid archive. `cancel-after` waited for block 1, and then got its outcome. |
| Handovers under a later network id | TypeScript trusted an earlier key. Fixed: [REPLICA-31](bugs/REPLICA-31-later-network-id-trusts-earlier-key.md) |
| Trade-only keys in the `0x` form | Last trial: an order's outcome and its hint had no such form, and `tx settle` decided the order. |
| An urgent call fails the calls that it would undo | It missed several cases. Fixed: [CALL-3](bugs/CALL-3-cancel-misses-replacement.md), [CALL-10](bugs/CALL-10-cancel-overtakes-read.md), [CALL-701](bugs/CALL-701-typescript-cancel-waits-for-reads.md) |
| Receipts | Their requests overloaded a node. Fixed: [LIMIT-10](bugs/LIMIT-10-receipts-exceed-the-request-rate.md), [LIMIT-13](bugs/LIMIT-13-proved-outcomes-wait-for-a-slot.md). The promise check verifies them through its burst of payouts, its filler and its faults. Last trial: verified withdrawals ended once each with full blocks, a failover and a resume. |
| The deriver's budgets | Measured. Open: [EVM-2](bugs/EVM-2-cost-of-filling-a-height.md). The operators' commands held with 100 signers on geth. MetaMask's middleware showed [EXTERN-3](bugs/EXTERN-3-cached-finalized-tag.md), which is fixed. |
| A repeated old transaction | It held on geth. With a pruned history, a call could wait for ever. Fixed: [PEAK-701](bugs/PEAK-701-no-op-in-a-pruned-slot.md). Open: [PACE-700](bugs/PACE-700-dropped-no-op-over-http.md) |
| The activation of version 5 | 20,000 refunds across it took 40 blocks. A failover to a node of 0.4.0 is [no longer supported](release-4-compatibility.md). |
| Fee allowances | They blocked the page, TypeScript and the connector. Fixed: [CLIENT-301](bugs/CLIENT-301-nonce-without-payer.md), [CONNECT-300](bugs/CONNECT-300-burst-blocks-key.md), [CHECK-703](bugs/CHECK-703-cancel-behind-an-exhausted-allowance.md) |

**Still not tried independently:** a real browser extension, a contract account, and the page's periods under rules version 4. Only the project's own tests cover the last two.
Fee allowances are still in neither the reference model nor the simulation; `TestRelayFeesAndRefusalsSurviveForksAndSnapshots` checks their conservation.
