# Fixes since 699c950e that caused new bugs

**61 fixes caused 84 new bugs.** The last 4 rows are other changes, which caused 5 more, so the total is 65 changes and 89 bugs.
No release up to 0.5.0 has any of them. 7 are open: LAST-722, RULES-30, NODE-820, CALL-821, CALL-831, OPS-800 and GAS-802. Where a part of another remains, its row says so.

Nine of those fixes followed bd14aac3, and caused 13 of the bugs: those of LAST-711, LAST-722, CALL-822, TABLE-700 (the second), CORE-801, OPS-800, ROLE-800, CLIENT-803 and DUST-800.

A model compiled this from the reviews and the bugs' files. Each attempt at one bug counts as a fix, and two reports of one bug count once.
A fix that only left a part of its own bug is not listed. Nor is a bug that nobody traced to a fix, so the count is a lower bound. [correctness-round.md](correctness-round.md) has the earlier fixes.

| Fix | New bug | State |
|---|---|---|
| CALL-10 | [CALL-30](bugs/CALL-30-unrelated-cancel-fails-ladder.md), [CALL-31](bugs/CALL-31-cancels-scan-every-call.md) | Fixed |
| CALL-4: the conditions of rules version 6 | [CALL-32](bugs/CALL-32-promise-check-rejects-conditions.md), [CALL-33](bugs/CALL-33-slow-clock-stops-typescript-orders.md), [CHAIN-30](bugs/CHAIN-30-fast-devnet-rejects-orders.md), [CHAIN-31](bugs/CHAIN-31-rejected-cancels-relayed-unpaid.md), [CHAIN-50](bugs/CHAIN-50-fast-devnet-needs-switch.md), [OPS-801](bugs/OPS-801-offline-machine-signs-unread.md) | Fixed. A fast devnet now has no placement deadlines (CHAIN-30), and OPS-801 is an upgrade step. |
| CALL-2 | [CALL-50](bugs/CALL-50-repeated-cancel-undoes-later-calls.md), [CALL-70](bugs/CALL-70-later-ladder-loses-quote.md) | Fixed by removing the second transaction |
| CALL-710 | [CANCEL-702](bugs/CANCEL-702-node-lengthens-a-deadline.md) | Fixed |
| PAGE-7 | [PAGE-31](bugs/PAGE-31-old-tab-after-self-trade.md) | Fixed |
| WALLET-3 | [CHECK-702](bugs/CHECK-702-memo-deposit-never-ends.md) | Fixed |
| WEB-35 | [LAST-722](bugs/LAST-722-long-gap-ends-a-cancel.md) | Narrowed, and open |
| LAST-711 | [CALL-820](bugs/CALL-820-silent-node-stalls-orders.md), [CALL-821](bugs/CALL-821-unused-node-claims-newer-rules.md), [CALL-831](bugs/CALL-831-poll-outlasts-a-call.md) | CALL-820 is fixed, CALL-831 narrowed, and CALL-821 open. LAST-722's fix shares CALL-831. |
| LAST-722 | [CALL-823](bugs/CALL-823-cancel-waits-for-a-useless-poll.md), [CALL-824](bugs/CALL-824-honest-nodes-lower-a-sequence-number.md) | Fixed |
| CALL-822 | [CALL-830](bugs/CALL-830-every-call-repeats-the-poll.md) | Fixed |
| STREAM-4 | [CLIENT-600](bugs/CLIENT-600-no-probes-after-silence.md), [CLIENT-601](bugs/CLIENT-601-order-waits-for-frozen-handshake.md) | Fixed, except for one read of CLIENT-600 |
| READ-6 | [READ-30](bugs/READ-30-outcome-with-payout-and-open-order.md) | Fixed |
| STREAM-6 | [READ-31](bugs/READ-31-two-last-statements.md) | Fixed |
| READ-2 | [READ-32](bugs/READ-32-page-own-orders-after-fork.md), [READ-33](bugs/READ-33-connector-retries-expired-cursor.md) | Fixed |
| READ-4 | [FILL-700](bugs/FILL-700-amendments-use-up-reads.md) | Reverted |
| LIMIT-10 | [LIMIT-13](bugs/LIMIT-13-proved-outcomes-wait-for-a-slot.md) | Fixed |
| LIMIT-12 | [LIMIT-14](bugs/LIMIT-14-makers-exceed-the-stream-rate.md) | Fixed |
| LIMIT-5: the pacing | [NODE-600](bugs/NODE-600-hedge-after-timeout.md), [NODE-601](bugs/NODE-601-longer-route-refuses-orders.md), [NODE-603](bugs/NODE-603-jitter-mistaken-for-a-queue.md), [NODE-810](bugs/NODE-810-full-window-mistaken-for-idle.md) | Fixed |
| NODE-601 | [NODE-602](bugs/NODE-602-queue-mistaken-for-a-route.md) | Fixed |
| CORE-170: the backfill's memory check | [No backfill in a small control group](bugs/CORE-170-memory-of-an-eviction.md) | Fixed |
| KNOWN-15 | [PUSH-700](bugs/PUSH-700-unregistered-node-halts-signer.md) | Reverted |
| NODE-401 | [PUSH-701](bugs/PUSH-701-gateways-alternate-between-mirrors.md) | Reverted |
| TABLE-700 | [LAST-720](bugs/LAST-720-restarted-node-reports-stall-early.md) | Fixed |
| TABLE-700, second fix | [NODE-820](bugs/NODE-820-restart-in-a-stall-blocks-cancels.md) | Narrowed, and open |
| CORE-801 | [LEADS-820](bugs/LEADS-820-ballots-file-without-checksum.md) | Fixed |
| NODE-82: the provisional state | [A node deleted the only proof of a loss](bugs/NODE-82-live-peers-supply-abandoned-blocks.md) | Reverted |
| REPLICA-14, second fix | [An unelected node never caught up](bugs/REPLICA-14-restarted-node-misses-loss.md) | Fixed |
| REPLICA-14, third fix | [A node with lost blocks stayed live](bugs/REPLICA-14-restarted-node-misses-loss.md) | Fixed once an endpoint answers |
| REPLICA-6 | [REPLICA-33](bugs/REPLICA-33-handover-without-approvals.md) | Fixed, except for a holder of both producer keys |
| OPS-300: one custody account | [LEDGER-300](bugs/LEDGER-300-imitated-batches-exclude-transfers.md), [LEDGER-301](bugs/LEDGER-301-export-displaces-running-successor.md), [LEDGER-302](bugs/LEDGER-302-stale-priority-metric.md), [LEDGER-303](bugs/LEDGER-303-witness-changes-the-audit.md) | Fixed. LEDGER-303's row lists what the audit still cannot know. |
| OPS-302 | [ROLE-700](bugs/ROLE-700-successor-has-no-share.md), [OPS-800](bugs/OPS-800-closed-exchange-regains-the-role.md) | The first is fixed, except that a resume after a theft needs `--witness`. The second is open. |
| OPS-800 | [ROLE-800](bugs/ROLE-800-early-claimant-confirms-a-backup.md), [ROLE-811](bugs/ROLE-811-key-used-before-the-upgrade.md) | Reverted |
| ROLE-800 | [ROLE-810](bugs/ROLE-810-replicas-disagree-on-custody.md) | Reverted |
| ROLE-700 | [SHARE-700](bugs/SHARE-700-older-claimant-stops-the-start.md), [SHARE-701](bugs/SHARE-701-spare-key-confirms-a-backup.md) | Fixed by a partial revert |
| KNOWN-18: the rotation | [LAST-701](bugs/LAST-701-orders-use-a-cancels-turns.md) | Fixed |
| TOOL-12 | [TOOL-30](bugs/TOOL-30-damaged-description-stops-restore.md) | Fixed |
| TOOL-8 | [TOOL-31](bugs/TOOL-31-restore-with-abandoned-archive.md) | Fixed |
| TOOL-33, first fix | [TOOL-50](bugs/TOOL-50-imitated-log-trailer.md) | Fixed |
| TOOL-50 | [CALL-72](bugs/CALL-72-zeroed-sector-only-warns.md) | Reverted |
| TOOL-33, third fix | [A restore omitted blocks that 0.5.0 had written](bugs/TOOL-33-restore-ignores-emptied-backup.md) | Fixed |
| TOOL-33, fourth fix | [ROLE-701](bugs/ROLE-701-old-backup-needs-last-height.md) | Kept, as a documented break |
| BOT-12 | [BOT-30](bugs/BOT-30-pruned-orders-preferred.md), [BOT-34](bugs/BOT-34-history-of-another-network.md) | Fixed |
| BOT-34 | [CLIENT-801](bugs/CLIENT-801-later-network-id-excludes-history-nodes.md) | Fixed |
| CLIENT-803 | [CLIENT-820](bugs/CLIENT-820-market-data-during-a-backfill.md) | Fixed |
| BOT-2 and BOT-4 | [BOT-31](bugs/BOT-31-reader-adopts-switch.md) | Fixed for a kept directory. The rest is CONNECT-401. |
| BOT-1 | [CONNECT-701](bugs/CONNECT-701-subscription-blocks-socket.md) | Fixed |
| CONNECT-400 | [CCXT-700](bugs/CCXT-700-paginate-after-a-gap.md) | Fixed in the printed modules |
| CONNECT-401 | [FILL-701](bugs/FILL-701-switch-after-another-keys-amendment.md) | Fixed |
| RULES-1 | [RULES-30](bugs/RULES-30-deposits-wait-for-a-paced-eviction.md) | Narrowed, and open |
| CORE-301 | [RULES-50](bugs/RULES-50-alternating-signers-escaped-suspension.md) | Fixed |
| RULES-8 | [BIDS-700](bugs/BIDS-700-rejected-replacement-evicts.md), [BIDS-701](bugs/BIDS-701-reduced-bid-displaces.md) | Fixed |
| RULES-3 | [BIDS-702](bugs/BIDS-702-manual-names-a-missing-command.md) | Fixed |
| EXTERN-1 and EXTERN-4 | [CHAIN-32](bugs/CHAIN-32-suggested-tip.md) | Fixed |
| DUST-800 | [GAS-802](bugs/GAS-802-recipients-revert-a-lowered-batch.md) | Open |
| EXTERN-5, second fix | [LAG-700](bugs/LAG-700-large-receipts-end-the-audit.md) | Fixed |
| LAG-700 | [LAST-723](bugs/LAST-723-audit-trusts-empty-logs.md) | Fixed |
| CHAIN-2, second fix | [LAG-702](bugs/LAG-702-slow-finality-suspends-a-signer.md) | Fixed |
| EVM-400 | [The audit compared the logs less strictly](bugs/EVM-400-lost-remainders.md) | Fixed |
| RECORD-302, first fix | [A stall was reported later than promised](bugs/RECORD-302-nodes-disagree-about-a-stall.md) | Fixed |
| RECORD-302, a later fix | [STALL-700](bugs/STALL-700-slow-finality-stalls-the-queue.md) | Fixed |
| EVM-3 | [STALL-702](bugs/STALL-702-cancel-behind-a-gap.md) | Fixed |
| The [prefault](page-faults.md) | [A devnet needed twice the memory](bugs/devnet-prefault-memory.md), [PUBLIC-6 returned](bugs/PUBLIC-6-incomplete-requests-in-nginx.md) | Fixed |
| [Regional shards](regional-shards.md) | [LEDGER-500](bugs/LEDGER-500-regional-owners-keep-retired-keys.md) | Fixed |
| The [deletion of the code for 0.4.0](release-4-compatibility.md) | [BIDS-703](bugs/BIDS-703-released-example-does-not-compile.md) | Fixed |
| The scenarios' lower fees | [LAG-701](bugs/LAG-701-scenarios-lost-their-high-fees.md) | Reverted |
