# Design journal

One file for each design decision: the problem, every option tried with its numbers, and what failed. An entry describes the
code of its time. The [manual](../README.md#documentation) describes the present. [bugs/](bugs) has one file for each bug.

## Custody and governance

- [signer-election.md](signer-election.md): health, election and the automatic removal that suspension replaced
- [suspension.md](suspension.md): why late signers are suspended, and at most 10% of them
- [weight-cap.md](weight-cap.md): why the weight cap does not follow the median bond
- [ballots.md](ballots.md): expiry of ballots, each parameter's vote rule, and the quorum for a price rise
- [price-feed.md](price-feed.md): a default feed that resists the exchange's own traders
- [cross-rates.md](cross-rates.md): the state of that feed on the chain, so that a restart changes no price
- [hidden-price-fall.md](hidden-price-fall.md): asks that hid a price fall from the default feed
- [membership-gaps.md](membership-gaps.md): `bond_min`, expulsions, posted signatures and halt votes
- [launch.md](launch.md): launching without shared keys, and the export after a theft
- [substitute-keys.md](substitute-keys.md): an owner's substitute for a lost signing key

## Settlement

- [settlement.md](settlement.md): signing at the head or at finality
- [batch-packing.md](batch-packing.md): batch sizes and the order of the withdrawal queue
- [deposit-slots.md](deposit-slots.md): leaving transfer slots to deposits behind a withdrawal queue
- [refund-slack.md](refund-slack.md): refunds that waste no slot, and evictions that leave slack for forks
- [late-orders.md](late-orders.md): placement deadlines, orders that need the switch, and the exchange's id
- [signature-exchange.md](signature-exchange.md): all-to-all against collectors
- [signature-routes.md](signature-routes.md): paying through partitions and lag, and a fixed 64% threshold as the alternative
- [three-regions.md](three-regions.md): lag, partitions and the breaking load on 100 machines
- [full-load.md](full-load.md): full blocks and 40,000 real clients on 100 machines
- [time-breakdown.md](time-breakdown.md): where the time goes in the fast profile on 125 machines, and the hard cases
- [restart.md](restart.md): restarting a slow signer
- [backpressure.md](backpressure.md): admitting fewer orders while signers lag, and what deferred work costs a starved signer
- [load-shedding.md](load-shedding.md): putting settlement first on a starved node
- [block-distribution.md](block-distribution.md): whole blocks, a tree and erasure-coded shards
- [peer-transport.md](peer-transport.md): connections to peers and to the ledger
- [other-sidechains.md](other-sidechains.md): settlement and rotation in HoneyComb, VSC and Capitalisk DEX
- [outcome-chain.md](outcome-chain.md): the outcomes that batches commit to, and forced batches
- [node-epochs.md](node-epochs.md): a node's reports, and its order of epochs
- [fast-signers.md](fast-signers.md): timeouts, collectors, delivery and catch-up at 250 ms
- [round-trip-probes.md](round-trip-probes.md): why the replicas of `fast` restart BBR and enlarge their receive buffers
- [regional-shards.md](regional-shards.md): passing a block on within a region
- [link-failover.md](link-failover.md): leaving a silent replica or gateway at 250 ms
- [batched-reads.md](batched-reads.md): waking the trader streams' readers together, and the roofline of a call
- [slow-gateways.md](slow-gateways.md): the loops that collapsed gateways with thousands of streams, the cost of a call, and leaving a slow gateway early
- [fast-promises.md](fast-promises.md): five promises that the fast profile seemed to weaken
- [saved-heads.md](saved-heads.md): when a node writes and syncs its newest headers

## Exchange and state

- [book-layout.md](book-layout.md): the order book's data structures
- [displacement.md](displacement.md): displacement, and eviction that fits the refund deadline
- [bounded-work.md](bounded-work.md): bounds on a block's work and on the state, and what exhausting them costs
- [ladders.md](ladders.md): replacing all of a maker's quotes with one operation
- [stop-orders.md](stop-orders.md): stops as orders without a price level, their trigger, and the bound on a block's triggers
- [swaps.md](swaps.md): planning both legs, remainders, and the cost of failures
- [markets-under-stress.md](markets-under-stress.md): the pause after a halt, bids without a price quorum, paced refunds, and locations
- [bounded-book.md](bounded-book.md): a book that one block can clear, instead of void orders
- [mass-closures.md](mass-closures.md): blocks that close a million orders, and sparse balances
- [prefetch-queue.md](prefetch-queue.md): prefetches that were lost, and the most expensive blocks with stop orders
- [rounding.md](rounding.md): rounding, fees, and operations that cost nothing to send
- [trade-keys.md](trade-keys.md): what a stolen trade-only key can do
- [replay-pipeline.md](replay-pipeline.md): replay speed and its roofline
- [state-hash.md](state-hash.md): hashing the state in time proportional to its changes
- [snapshots.md](snapshots.md): snapshots, their certificates, and rejoining
- [balance-proofs.md](balance-proofs.md): proving a balance from the genesis alone
- [rules-table.md](rules-table.md): one table of rules, built forward
- [old-rules.md](old-rules.md): why rules before version 4 only replay
- [signed-deadlines.md](signed-deadlines.md): deadlines as signed times

## API and clients

- [api-reads.md](api-reads.md): serving reads beside the replay
- [history-store.md](history-store.md): the history's storage and retention
- [history-of-makers.md](history-of-makers.md): ladders in the history, and signers without trading history
- [emulated-regions.md](emulated-regions.md): four regions on one machine, and the first results at 250 ms
- [streams.md](streams.md): streams that stay exact across forks and nodes
- [statements.md](statements.md): statements and the reserves report
- [gateway.md](gateway.md): submitting once, waiting for the outcome, and what a gateway can carry
- [gateway-cost.md](gateway-cost.md): the processor time of a call
- [trader-stream.md](trader-stream.md): one WebSocket for each trader, credit, and one chain feed
- [gateway-overload.md](gateway-overload.md): refusing load without a collapse
- [request-limits.md](request-limits.md): limits on concurrent requests
- [client-resubmission.md](client-resubmission.md): executing a request at most once
- [client-submissions.md](client-submissions.md): the Go client's retries, failover and behaviour under overload
- [typescript-verification.md](typescript-verification.md): receipts, signed deadlines and the delivery state machine in TypeScript
- [typescript-submission.md](typescript-submission.md): the same in TypeScript
- [page-streams.md](page-streams.md): what an open page costs a node
- [misleading-answers.md](misleading-answers.md): offline files, trade-only keys and statements that misled
- [client-verification.md](client-verification.md): receipts, signed deadlines and one state machine in the Go client
- [client-failover.md](client-failover.md): leaving a paused node
- [client-nonce-and-paging.md](client-nonce-and-paging.md): two wrong answers of the TypeScript client
- [offline-signing.md](offline-signing.md): the transaction file
- [browser-keys.md](browser-keys.md): keeping keys in the browser
- [page-key-rotation.md](page-key-rotation.md): a key rotation on the page that survives a reload
- [key-rotation.md](key-rotation.md): recovery phrases, and a new key that is bound to its account
- [page-safeguards.md](page-safeguards.md): what the page confirms, and what it may claim
- [receipts.md](receipts.md): proofs of a payment's outcome
- [wrong-answers.md](wrong-answers.md): edits, lists, memos, tickers and errors that misled

## Base ledger

- [ledger-storage.md](ledger-storage.md): storage, mempool and block stream
- [ledger-admission.md](ledger-admission.md): the speed of admission, production and distribution
- [ledger-fair-share.md](ledger-fair-share.md): keeping filler from delaying signers
- [ledger-replication.md](ledger-replication.md): Raft replicas and failover
- [ledger-restarts.md](ledger-restarts.md): restarting a replica whose disk may be old
- [ledger-link.md](ledger-link.md): ordering the traffic on a replica's link
- [raft-forwarding.md](raft-forwarding.md): the schedule of the leader's link for a full block
- [inbound-bursts.md](inbound-bursts.md): keeping the leader through a burst of submissions
- [signer-credentials.md](signer-credentials.md): signers' credentials, and a single replica's clock
- [ledger-congestion.md](ledger-congestion.md): pacing the block fan-out on a busy link
- [public-load.md](public-load.md): keeping the load on signers away from the ledger's leader
- [split-forks.md](split-forks.md): forks with two visible tips
- [fork-differences.md](fork-differences.md): forks on a replica's link
- [fork-latency.md](fork-latency.md): one fork from the leader to the traders, and why the orphans' results cannot be reused
- [page-faults.md](page-faults.md): the first touch of a growing heap in a virtual machine
- [ledger-epochs.md](ledger-epochs.md): resuming on the signers' reports
- [ledger-membership.md](ledger-membership.md): changing the replicas beside restored disks
- [producer-handover.md](producer-handover.md): headers that carry the handovers of their key
- [ledger-fast-blocks.md](ledger-fast-blocks.md): failover, leader placement and admission with 250 ms blocks
- [archive.md](archive.md): archiving, pruning, and replays from the nearest snapshot
- [ledger-restore.md](ledger-restore.md): rebuilding a replica from a mirror
- [block-time.md](block-time.md): bounding block time by the signers' clocks
- [evm-contract.md](evm-contract.md): the custody contract, secp256k1 keys and gas
- [evm-deriver.md](evm-deriver.md): deriving blocks from an EVM chain, the relay, and what remains
- [evm-wallets.md](evm-wallets.md): wallets in the clients and the page, and the two forms of an address
- [wallet-call-tag.md](wallet-call-tag.md): recognizing a wallet's call after a speed-up
- [evm-proofs.md](evm-proofs.md): a payout's state, certificates and scenarios on an EVM chain
- [evm-launch.md](evm-launch.md): a launch by separate operators, and the test of each hazard
- [evm-relay-certificates.md](evm-relay-certificates.md): which pending copies of a batch a relay believes, and what the others cost
- [evm-relay-fees.md](evm-relay-fees.md): who pays for gas, replacement, and duplicate batches
- [header-upgrade.md](header-upgrade.md): switching a running ledger to header version 2
- [release-4-compatibility.md](release-4-compatibility.md): what was deleted of the code for 0.4.0, and what stays

## Verification

- [audit.md](audit.md): what the audit trusts, and how it judges a late refund
- [scenarios.md](scenarios.md): scenarios on real processes
- [simulation.md](simulation.md): the deterministic simulation, its adversaries and planted bugs
- [rules-review.md](rules-review.md): the independent reviews of rules version 2, and of changed fault tests
- [ledger-review.md](ledger-review.md): the independent review of replication and the ledger's link
- [delivery-review.md](delivery-review.md): the independent review of block delivery
- [submission-review.md](submission-review.md): the independent review of gateways and clients
- [trader-benchmark.md](trader-benchmark.md): timing independent traders
- [release-comparisons.md](release-comparisons.md): measurements of earlier releases against each other
- [mutation-testing.md](mutation-testing.md): finding the safety checks that no test covered
- [independent-check.md](independent-check.md): the black-box check of the promises, and its runs
- [release-check.md](release-check.md): fuzzing the new decoders, installing, and following the operator's guide
- [final-check.md](final-check.md): the recorded requests, seeds, scripts and benchmarks of the finished 0.6.0
- [correctness-round.md](correctness-round.md): the regressions that fixes caused, and the checks that changed with them
- [earlier-limits.md](earlier-limits.md): how each fault ended that the known issues of 0.5.0 lacked
- [fixes-that-caused-bugs.md](fixes-that-caused-bugs.md): each fix since 699c950e that caused a new bug, and that bug's state
- [timing-of-expected-failures.md](timing-of-expected-failures.md): the scripts of known bugs under load, and those that now count blocks and bytes
- [old-reproductions.md](old-reproductions.md): the reproductions of earlier bugs whose set-up the redesigns broke, and their verdicts
- [profiles.md](profiles.md): periods that last equally long at 3 s and at 250 ms
- [ci-jobs.md](ci-jobs.md): parallel jobs in CI, and tests without the race detector
- [client-streams.md](client-streams.md): one link to each node, and a sequence number only with credit
- [binance-connector.md](binance-connector.md): final state and at-most-once orders behind an API without rollbacks
- [closing.md](closing.md): a cap that follows the bonds, and a closing that ends although anyone can pay into custody
- [late-refunds.md](late-refunds.md): refunding deposits after a closing without delaying the bonds
- [listing.md](listing.md): a catalog that only grows, and a part of the limit for each listed market
- [restore-sources.md](restore-sources.md): one reader for restore, verify and backup, in which no index decides
- [seeded-procedures.md](seeded-procedures.md): random histories, damaged copies and the runbook, and the bugs that they find
- [call-order.md](call-order.md): a cancel fails the earlier calls that are still reading, and a ladder waits for them
- [review-restore-and-launch.md](review-restore-and-launch.md): an independent test of the fixes of restores, archives and launches
- [ledger-custody-succession.md](ledger-custody-succession.md): one custody account at a time, and why only the ledger's operator can replace a running one
- [review-replicas.md](review-replicas.md): an independent test of the fixes of replicas, resuming, handovers and saved heads
- [review-evm-relay.md](review-evm-relay.md): an independent test of the fixes for EVM chains
- [review-custody-succession.md](review-custody-succession.md): an independent test of the custody succession, and of the fixes that two reviews made
- [review-connector.md](review-connector.md): an independent test of the fixes of the CCXT connector
- [review-rules-and-signers.md](review-rules-and-signers.md): an independent test of rules version 6, the upgrade to it, and the fixes of the signers
- [review-clients.md](review-clients.md): an independent test of the fixes of the clients, the CLI and the page
- [review-reads.md](review-reads.md): an independent test of the fixes of reads and streams
- [review-follow-up-fixes.md](review-follow-up-fixes.md): an independent test of the fixes that those two reviews made, and the cause of CALL-35
- [review-storage.md](review-storage.md): an independent test of the fixes of damaged storage and of the custody succession
- [review-testers-fixes.md](review-testers-fixes.md): an independent test of the fixes that testers made in the connector, on EVM chains, and in the rules and signers
- [review-closing-and-suspensions.md](review-closing-and-suspensions.md): an independent test of late refunds, suspensions and replaced listings
- [review-repeated-cancel.md](review-repeated-cancel.md): an independent test of the Go cancel behind a deposit
- [review-recipients-and-remainders.md](review-recipients-and-remainders.md): an independent test of EVM recipients, remainders and stalls, and of the changed checks
- [sustained-blocks.md](sustained-blocks.md): the mean time of consecutive full blocks, and the search for the slowest mix
- [trim-scan.md](trim-scan.md): finding the smallest orders in a compact array, with a radix sort
- [ladder-batches.md](ladder-batches.md): checking and holding the funds of a ladder's side once
- [review-route-isolation.md](review-route-isolation.md): an independent test of the charges for records, the requests for receipts and the trader stream's changed tags
- [route-isolation.md](route-isolation.md): what the costliest use of each route, topic and message costs another client, and the charge for records
- [ledger-pacing.md](ledger-pacing.md): slowing orders by the ledger's delay, when it is the bottleneck
- [first-calls.md](first-calls.md): the loops that kept gateways overloaded after a surge of first calls
- [review-custody-role.md](review-custody-role.md): an independent test of the custody role, the skipped heads and the seeded procedures
- [review-claimants.md](review-claimants.md): an independent test of the shared priority, the index after a fork and the rotation
- [review-ledger-records.md](review-ledger-records.md): an independent test of the recorded height and the last recovery fixes
- [review-provisional-state.md](review-provisional-state.md): an independent test of the testers' own fixes, and the check of a placement's need for the switch
- [review-forks-and-replay.md](review-forks-and-replay.md): an independent test of the faster forks and replay, beside release 0.5.0
- [review-regional-shards.md](review-regional-shards.md): an independent test of regional shards and the replicas' socket options
- [review-admission.md](review-admission.md): an independent test of the pacing by the ledger, slow gateways and first calls
- [review-late-fixes.md](review-late-fixes.md): an independent test of the backfill's memory check, the stream limit and slow links
- [review-stall-reports.md](review-stall-reports.md): an independent test of the stall reports, the unpaid reserves and the launch on an EVM chain
- [review-pacing-fixes.md](review-pacing-fixes.md): an independent test of the fixes that the review of the pacing made, and a comparison of first calls
- [review-calls.md](review-calls.md): an independent test of the fixes to the clients' calls, the trader stream and the relay fees
- [review-bids.md](review-bids.md): an independent test of the large bids, token corrections, predecessors and the deletions for 0.4.0
- [review-cancels.md](review-cancels.md): an independent test of the later fixes to cancels and deadlines
- [review-large-bids.md](review-large-bids.md): an independent test of large bids at a stale price, in a rotation and at the activation, of late refunds and of pacing
- [client-cases.md](client-cases.md): one table of calls for both clients, both transports and both ledgers
- [promise-check-lifecycle.md](promise-check-lifecycle.md): other clients and the operators' procedures in the promise check
- [review-connector-lists.md](review-connector-lists.md): an independent test of the connector's cancels, lists and network check
- [review-pushed-blocks.md](review-pushed-blocks.md): an independent test of pushed blocks and of the lower limit for slow mirrors, both reverted
- [review-shared-lag.md](review-shared-lag.md): an independent test of the shared lag, the audit's logs and the scenarios' fees on an EVM chain
- [review-client-cases.md](review-client-cases.md): an independent test of the table of client cases, the changed promise checks, and stall reports after a restart
- [review-last-fill.md](review-last-fill.md): an independent test of an amendment's last fill, which is reverted, and of the filter by trade key
- [review-pruned-no-ops-and-pacing.md](review-pruned-no-ops-and-pacing.md): an independent test of no-ops in pruned blocks, starved replicas with the minimum window, and the limit after forks
- [review-late-dust.md](review-late-dust.md): an independent test of late dust with 400,000 queued refunds, empty logs and the default fee limit
- [review-witness-and-lane-turns.md](review-witness-and-lane-turns.md): an independent test of the witness after a theft, the custody role after a closing, and lane turns
- [review-polls-and-unpaid-lanes.md](review-polls-and-unpaid-lanes.md): an independent test of the polls for the rules version and the sequence number, unpaid lanes and dropped transactions
- [review-role-after-a-closing.md](review-role-after-a-closing.md): an independent test of the custody role on upgraded, rebuilt and restored replicas, and why its two fixes were undone
- [review-untried-fixes.md](review-untried-fixes.md): an independent test of earlier fixes to the EVM wallets, calls, the connector and the ledger's tools
- [review-fee-limit-and-empty-logs.md](review-fee-limit-and-empty-logs.md): an independent test of lowered gas limits, bundles under the fee limit, and the verifiers' check of empty logs
- [review-split-bundles.md](review-split-bundles.md): an independent test of split bundles, of the verifiers behind a faulty backend, and of the tests of the custody role's revert
- [review-cancelled-bundles.md](review-cancelled-bundles.md): an independent test of bundles that the fee limit keeps from rising, and of the voided ballots' checksum
- [review-poll-timeouts.md](review-poll-timeouts.md): an independent test of the repaired polls with silent honest nodes and short timeouts
- [review-connector-store-and-catalog.md](review-connector-store-and-catalog.md): an independent test of the connector's store after handovers, its tickers and amendments, and the clients' catalog after a listing
- [review-last-client-fixes.md](review-last-client-fixes.md): an independent test of the last fixes to the connector and the Go client before 0.6.0
- [review-restarts-in-a-stall-and-jitter.md](review-restarts-in-a-stall-and-jitter.md): an independent test of restarts in a stall, jitter with a slow link, and makers' streams
- [review-ballots-stages-and-four-replicas.md](review-ballots-stages-and-four-replicas.md): an independent test of the `.ballots` files, the stage `queued` and four replicas
- [review-restored-nodes.md](review-restored-nodes.md): an independent test of nodes that restart before, during and after a stall, in both profiles and on geth
- [review-shards-of-lost-keys.md](review-shards-of-lost-keys.md): an independent test of sharded blocks while signers replace kept or lost keys
